# Z72, Z73: Python guessed a file's unit, and R missed its field

Noticed while mending [Y73](y73-region-files-in-clients.md).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| Z72 | A FlatGeobuf file in UTM feet gave an empty region on a cluster, with its warning. After a local run, `Result.regions` lay in the wrong place, with none. | The file is right. If a CRS has no code, pyogrio guesses one, and ignores the unit. It does so for MapInfo too. | GDAL is asked for the layer's own CRS, which is taken if it differs. |
| Z73 | R numbered a file's regions by row if its field was `NAME`, so polygons of one name were not joined. | It heeded the case of a file's field. | It ignores that, as the program does. |

**Tests.** `test_z72_` and `test_z73_` in `tests/regressions/regions/test_region_files_in_clients.py`.

**Cost.** Python opens a file in a projected CRS once more. R gives names where it gave numbers for such a file. The columns of an `sf` object are still matched exactly, as those of a GeoDataFrame are.

**Attacked.** A tester gave Python five CRSs in six formats, and each file kept its own. The fix of Z73 caused [A71](../in_r/a71-blank-names-in-r.md).
