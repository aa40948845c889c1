# Z70: QGIS still counted other cells than the layer's

Found by a tester of [Y51](y51-replaced-file-of-an-open-layer.md).

**How it showed.** The layer showed class 1, and the census found class 2, with no warning. That happened after one cell of a map of 17 million was edited in place,
and after a zip archive, a member of a nested VRT or a map on a server was replaced.

**Cause.** A large map was only sampled, and the other files were not looked at.

**Fix.** All cells are compared, and the layer remembers for which version of its files that was done. Archives and the members of nested VRTs count among its files.
A map on a server is compared once its length has changed.

**Tests.** `test_z70_*` in `tests/regressions/jobs/test_layers_that_changed.py`.

**Cost.** If a layer's file is younger than the running QGIS, the first job holds QGIS up for about 1 s for each 100 million cells, and cannot be cancelled meanwhile. Later jobs take 4 ms.
A map that is given by its path is not compared. For a map on a server, each job asks for the length and empties GDAL's cache of it. If the length has changed, the comparison may fetch the whole map.

**Mended later.** [Z71](z71-map-replaced-on-a-server.md).

**Attacked.** A tester ran 13 kinds of unchanged layer, in archives, VRTs and on a server, and none was wrongly refused. But the `.aux.xml` that QGIS writes made it compare all of an old map (A70).
