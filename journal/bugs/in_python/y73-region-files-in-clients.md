# Y73: Python and R misread or refused some regions that the command line takes

Noticed by a tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| For a cluster, Python gave an empty region, with its warning, for a shapefile in `+proj=krovak` without a datum. | geopandas gets a CRS without a code in old WKT, which reverses Krovak's axes. | GDAL is asked for that CRS in WKT 2. |
| Python refused KML's field `Name`. | It heeded the case of a file's field. | It ignores that, as the program does. |
| R refused a GeoPackage that also holds a table without shapes. | It counted all tables. | It chooses the layer as the program does. |
| R's patch tables failed on a name with a mark that turns the text's direction. | CSV has such a mark as an escape. | R also matches the escaped names. |
| `measured` and `digest` of a density raised `KeyError`. | Only a census has a share left out, and a digest. | The share is left out, and `digest` raises `BadInput`. |

**Tests.** `test_y73_*` in `tests/regressions/regions/test_region_files_in_clients.py`.

**Cost.** In `Result.regions`, such a field is spelt as it was asked for.

**Attacked.** A tester gave 12 files, seven of them in Krovak, to Python and R, locally and on a cluster. No count was wrong. R still heeds the case of a field, and lists the right names.

**Mended since.** A FlatGeobuf file in UTM feet, R's case, and a field named `region` ([Z72 to Z74](z72-regions-in-python-and-r.md)).

**Without the program.** Once the program read the clients' files, a machine without it trusted geopandas or sf, which pass over damage: a FlatGeobuf
that is cut between two features, or a sequence with commas, lost regions in silence. The 390 lines that had hooked GDAL's errors and scanned the JSON did not come back.
The clients now compare the table with the number of features that the file states, and parse JSON with their own library first. A count alone failed in R, because sf fills its table up with empty rows.
