# I503: the wheel read no `.xlsx` or `.ods`

Found by the independent test of the operator's tools.

**How it showed.** The manual offers both for legends and sites. The wheel said that a sound legend "cannot be read as a table", and advised a GeoPackage for sites.

**Cause.** [Its GDAL](../../the-wheel.md) lacks both drivers.

**Fix.** Where the driver is missing, `raster/workbook.h` takes the cells from the file's XML, which GDAL unpacks and parses. A second GDAL would have doubled the wheel's libraries.
A file that does not exist is no longer blamed on a missing driver.

**Tests.** tests/cli/test_workbooks.py. The 1,000 earthquakes in a workbook of the R package readxl gave the same points with both readers. No `.ods` that LibreOffice itself saved was tried.

**Cost.** A second reader of sheets. It ignores formats, so a date in `.xlsx` is a number of days.

## The other tests that fail with the wheel

Of 1,359 tests of the command line's inputs, 37 failed with the installed wheel. None showed a wrong number.

| Tests | Why |
|--:|---|
| 3 | This bug. |
| 28 | They write a layer in a format that its GDAL lacks. The refusal says so. |
| 3 | They read KML, which the manual says that the wheel cannot. So does the refusal. |
| 1 | HDF4, which the manual excludes too. |
| 1 | A table whose columns are separated by spaces is refused. The manual now says so. |
| 1 | A table with inch marks must be refused, since GDAL would lose rows. The wheel uses our own reader, which keeps them. |

After the fix, seven more failed among 33 files of regression tests. Four expect Debian's GDAL not to know a kind of source in a VRT, one writes `.gmt`, and two read GeoJSON with malformed features, which the wheel refuses.
