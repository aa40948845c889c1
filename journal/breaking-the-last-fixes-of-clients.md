# Breaking the last fixes of the clients

An independent test read the fixes of W412, W416, C413 to C416 and I501 to I504, and tried the programs of 94b69b80. The referees were SciPy's labeling, and terra's and rasterio's rasterizers.

| What was tried | Verdict |
|---|---|
| About 60 workbooks, also as LibreOffice 7.4 saves them, with Debian's GDAL and the wheel's | C601. Our own reader of `.ods` made no mistake |
| About 35 VRTs and folders of tiles with names | C607 |
| R: 320 calls on lists of a cluster's maps, beside the same on files | Equal. On maps whose names conflict, C605 and C606 |
| R: the ids of `lsm_p_area()` against `patch_map()` in 10 ways, and 890 figures of landscapemetrics | Equal, but for `circle`, as documented. With `at`, C602 |
| R: about 140 objects of terra and stars | Right, or refused |
| Python: 120 arrays from two real maps | 87 right, and 33 refused |
| Python: 23 ways to name regions, in `run`, a job and a query | Right |
| QGIS: about 35 calls with other formats, CRSs, edits and zones | Right. A source with an open option is refused |
| The page: about 50 jobs with legends that were saved, changed or removed | Right, but for C603 |
| The page: 48 comparisons, before and after a map was deleted | No two products were paired |
| The page: 36 files of regions, beside the command line | C604 |
| The tutorial's numbers, and the examples of the guides to R and Python | The numbers are right, and the examples run |

The first run of the arrays failed on NLCD, because the referee took Mercator's units for metres on the ground. With `map_units` they agreed.

## Leads

- In `.xlsx`, degrees that are typed as a time, to show as 9°43'48", are read as a 24th of that. The site then lies off the map. That and the next are [C609](bugs/regions/c609-times-as-coordinates.md).
- The wheel reads a date in a column of coordinates as a number of days.
- The page refuses a table of sites that has a blank row or tabs. Beside `x` and `y`, it overlooks columns such as `Lon_DD`, which the command line prefers ([C608](bugs/page/c608-titles-of-degrees-on-the-page.md)).
- The page refuses a shapefile in EPSG:4807, which the command line reads. In 39 other CRSs, the text of the `.prj` gave the shapefile's cells.
- A folder's warning says that its `.vat.dbf` files were skipped, although their names are used.

The fix of I504 was only read. No wheel or conda package was built: the wheel's GDAL was laid beside the program, as in the tests.
