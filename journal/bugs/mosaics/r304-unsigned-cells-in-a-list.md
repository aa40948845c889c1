# R304: a VRT of netCDF-4 with `_Unsigned` cells was refused

What was left of [I222](../reading/i222-unsigned-cells-of-netcdf-4.md), noted by its author.

**How it showed.** The file was counted, and its `gdalbuildvrt` list was refused.

**Cause.** Such cells are read from the variable, and we did not know in which order the VRT has its rows.

**Fix.** Each member's coordinates are already compared with GDAL's place for it. Where they agree, GDAL's order is ours. Without coordinates the refusal stays, and so it does for a computed VRT, which GDAL itself cannot read.

**Tests.** `test_r304_*`, and `test_unsigned_cells_of_netcdf_4_*`, which crops files in both orders.

**Cost.** Such a tile's coordinates are read once more when it is opened. Not timed.
