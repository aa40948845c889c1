# T71: a GeoPackage turned UTM in feet into metres

Found by a tester of the clients. Version 0.2.0 has it too.

**How it showed.** With `+proj=utm +zone=15 +datum=NAD83 +units=us-ft`, `--regions-out` lay in the wrong place with no warning, `--patches out.gpkg` was refused, and R and QGIS counted empty regions.

**Cause.** GDAL's driver looks for the code of a CRS that has none, and ignores the unit of a UTM zone.

**Fix.** If that guess is not the same CRS, the program gives the driver a private code. The clients' polygons are mended by [T70](../in_python/t70-guessed-datum-of-polygons.md).
QGIS refuses to save polygons in a format that changes their unit, and says to reproject them to a CRS that has a code.

**Tests.** `test_t71_*` in `tests/regressions/regions/test_crs_of_regions.py`.

**Cost.** That refusal. A temporary layer still takes such polygons.

**What failed.** QGIS takes a CRS with a private code for an invalid one.

**Attacked.** A tester ran the first cases again, and tried UTM in kilometres in R and QGIS. It held.
