# P52: the wheel lacked the datum grids

Found by a tester of the clients.

**How it showed.** Regions in EPSG:31467 differed by 2 ha in 25,400 between the wheel and a build on Debian, without a warning.

**Cause.** The wheel takes PROJ's data from rasterio, which has no grids. PROJ then falls back on a formula, which was 0.2 to 0.5 m off in Germany and France, and 2 m in New Zealand.

**Fix.** The wheel has the three grids that Debian's PROJ uses. Of 15 pairs of CRSs, five differed before, and none does now.

**Tests.** `tests/deploy/test_wheel.py` compares a plot in Gauss-Kruger on cells of 10 cm. Without the grids it fails, by 536 cells.

**Cost.** 0.7 MB before compression. Grids that Debian lacks too, such as Britain's, must still be installed by the user.

**Second reader.** A tester read the change, and built no wheel.

**Attacked.** A tester built the wheel, and placed a plot on cells of 10 cm in 17 pairs of CRSs. It held: `run` and a cluster of the wheel counted the same cells as Debian's build.
