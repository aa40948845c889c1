# I3: a file that was cut short was counted, with the rest as class 0

Found by an outside reviewer of 0.2.0.

**How it showed.** An Erdas map with half its `.ige` gave 199,840 cells of class 0. PCRaster and PCIDSK did the same.

**Cause.** Those drivers fill a short read with zeros, and we knew the lengths of only ENVI and netCDF.

**Fix.** `raster/whole_file.cpp` reads a file's first and last blocks when it is opened, at any depth of VRT and in archives too. If a
read runs past an end, it reads them again with other bytes there, and refuses the file if the cells differ. So it needs no list of drivers,
and one that only fills a buffer is not blamed. `stated_length.cpp` has the formats that this cannot see, or not cheaply: PCRaster, SQLite and ASCII grids.
The warnings of the JPEG and fax decoders about a premature end are now errors.

We wrote a file with each driver of GDAL 3.6 that can, and cut each at four lengths. Before, CALS, Erdas, ILWIS, JPEG, PCIDSK, PCRaster,
Rasterlite and XYZ gave another census. Now only XYZ does, which has no length. Every sound file gave what it gave before.

**What failed.** The first probe made the driver of PCIDSK abort, on a table of tiles that was all zeros. For that driver any short read is refused at once.

**Tests.** `test_a_file_that_is_cut_short` in `tests/cli/test_damaged_sources.py`.

**Cost.** One more opening and two blocks, for formats other than GeoTIFF. An ASCII grid is read once more, to count its values.

**Second reader.** Cut files of some 30 formats and layouts at four lengths, alone and beneath a warp. Only a raw file beneath a VRT gave another
census (F4).

**Mended since.** F4: a raw file that a VRT describes was still counted when it was cut short. Its length is now compared too. The test is in
`tests/regressions/sources/test_more_sources.py`.

**Second reader.** Cut a raw file beneath six kinds of VRT (F4). Each was refused, and each whole one was read.
