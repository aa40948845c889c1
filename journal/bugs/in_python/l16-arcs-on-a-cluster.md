# L16: on a cluster, Python and R read a file of regions differently from `run`

Found by a tester of the clients.

**How it showed.** A circle gave 5,022.54 ha from Python for 5,026.32. R's was refused, as were collections, and from both a GeoPackage without a CRS.

**Cause.** The clients read the file themselves. GDAL follows arcs in steps of 4 degrees unless told otherwise, R sent them as they were, and both passed on the placeholder that GeoPackage has for no CRS.

**Fix.** Both have GDAL use the program's tenth of a degree, R sends a collection's polygons, and the API takes that placeholder for the map's own CRS.

**Tests.** `tests/regressions/regions/test_region_files_on_a_cluster.py`.

**Cost.** R passes such shapes through a temporary file.

**Second reader.** Nested collections, empty shapes, arcs and layers gave the same here and on a cluster. Python sent a shapefile that was cut short, which `run` refuses (Q1).
