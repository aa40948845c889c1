# E24: JPEG tiles in a GeoPackage and lossy JPEG 2000 got no warning

Found by a tester of the wheel.

**How it showed.** Such a map was counted without the promised warning that its compression makes up classes.

**Cause.** Those drivers tell of their compression in other words than GeoTIFF's.

**Fix.** We ask for those too. GDAL tells nothing of a loss in LERC, so that still gets no warning; its cells are counted as the file holds them.

**Tests.** `test_e24_*` in `tests/regressions/sources/test_source_corners.py`.

**Cost.** None.

**Second reader.** NITF, MRF, COG and a folder of tiles get the warning. A VRT, a tile index or STAC items of JPEG tiles did not (P22).
