# Z72, Z73, Z74: Python guessed a file's unit, R missed its field, and regions could not be saved

Noticed while mending [Y73](bug-y73-region-files-in-clients.md).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| Z72 | A FlatGeobuf file in UTM feet gave an empty region on a cluster, with its warning. After a local run, `Result.regions` lay in the wrong place, with none. | The file is right. If a CRS has no code, pyogrio guesses one, and ignores the unit. It does so for MapInfo too. | GDAL is asked for the layer's own CRS, which is taken if it differs. |
| Z73 | R numbered a file's regions by row if its field was `NAME`, so polygons of one name were not joined. | It heeded the case of a file's field. | It ignores that, as the program does. |
| Z74 | `Result.regions.to_file` failed if the polygons had a column `region`, in any case. | The index has that name too. | The index then has no name. |

**Tests.** `test_z72_` to `test_z74_` in `tests/regressions/test_region_files_in_clients.py`.

**Cost.** Python opens a file in a projected CRS once more. R gives names where it gave numbers for such a file. The columns of an `sf` object are still matched exactly, as those of a GeoDataFrame are.

**Attacked.** A tester gave Python five CRSs in six formats, and each file kept its own. The fixes of Z73 and Z74 caused [A71](bug-a71-blank-names-in-r.md) and [A72](bug-a72-unnamed-index-of-regions.md).
