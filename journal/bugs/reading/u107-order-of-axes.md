# U107: a map and its copy did not lie on the same grid

Found by the independent test of public reports.

**How it showed.** `change` refused a GeoTIFF in EPSG:3035 and its copy in Erdas Imagine.

**Cause.** Esri's wording of a CRS has no order of axes, and the comparison counted that order.

**Fix.** Two CRSs with axes to the east and north are also the same if they are so in Esri's wording.

**Tests.** `test_u107_*`, and the first test of tests/cli/test_every_role.py.

**Cost.** None.
