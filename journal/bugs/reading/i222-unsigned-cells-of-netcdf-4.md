# I222: signed cells that are marked `_Unsigned` were refused in netCDF-4

Found while the classic form of such files was mended.

**How it showed.** The refusal asked for a conversion with `nccopy`.

**Cause.** GDAL asks netCDF for unsigned cells, and netCDF-4 refuses to convert a negative one.

**Fix.** After that error, the reader takes the cells from GDAL's interface for arrays, which copies them as they are stored. Beneath a VRT the refusal stays, since GDAL has chosen the order of the rows there.

**Tests.** `test_unsigned_cells_of_netcdf_4_*` in tests/cli/test_stored_values.py.

**Cost.** Such a file is opened again for each chunk. That was not timed.

A list of such files is read since [R304](../mosaics/r304-unsigned-cells-in-a-list.md).
