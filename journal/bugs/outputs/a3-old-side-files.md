# A3: `--overwrite` kept the old output's side files

Found by an outside reviewer of 0.2.0.

**How it showed.** An old `-wal` corrupted the new GeoPackage, an old `.qix` hid most rows of a shapefile, and an old `.prj` or `.aux` gave the old
CRS or cells.

**Cause.** Only three side files of rasters were known.

**Fix.** They are all in `names_of_output`, so `--overwrite` removes them, and without it they stop the job. Erdas's `land.aux` may be another map's
or LaTeX's, so its contents decide.

**Tests.** `test_a3_*` in `tests/regressions`, and the tests of side files and pyramids in `tests/cli/test_publishing.py`.

**Cost.** An `.aux.xml` that outlived its map was removed in silence. It now needs `--overwrite`, since nothing proves whose it is.

**Second reader.** Replaced a GeoTIFF, a shapefile and a GML file that had gained pyramids, statistics, indexes and a `.gfs`. Only a shapefile's
`.ind` stayed, and queries were right.
