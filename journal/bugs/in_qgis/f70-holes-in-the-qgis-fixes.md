# F70, F71, F72: three regressions of the fixes in QGIS

Found by a tester of [Y70](y70-one-way-for-qgis-tables.md) and [Y51](y51-replaced-file-of-an-open-layer.md), which caused them.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| F70 | A second run into a table of SpatiaLite failed. | The file was opened with all tables listed, and GDAL then did not remove the old spatial index properly. | It is opened as usual, and a hidden table is asked for by its name. |
| F71 | In SQLite or a geodatabase, the polygons' `fid` became 1, 2 and so on. | The GeoPackage in memory took that column for its key. | The column has another name on its way. |
| F72 | An unchanged layer with early resampling was refused as changed. | Only the layer's own provider resampled. | That is turned off while the cells are compared. |

**Tests.** `tests/regressions/in_qgis/test_qgis_databases.py`.

**Cost.** None. A GeoPackage as the destination still numbers its rows anew, as in 0.2.0 and in QGIS's own algorithms.

**Attacked.** A tester ran the finder's script, and wrote repeated, null and textual keys twice into SQLite and a geodatabase. `fid` and `OBJECTID` held, but `ogc_fid` did not (Q72). F70 and F72 were otherwise only read.

**Attacked again** by a tester: a table of SpatiaLite was replaced four times, once in capitals, and it and its neighbour still answered a spatial filter. A layer with early resampling was counted, and refused once a cell was edited.
