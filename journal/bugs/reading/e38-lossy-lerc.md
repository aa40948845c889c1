# E38, P22: lossy LERC, and JPEG beneath a mosaic, got no warning

A tester of the clients found E38, and a tester of the fixes P22.

**How it showed.** Classes that the compression had made up were counted in silence.

**Cause.** GDAL 3.6 does not tell LERC's allowed error. And only the top file was asked for its compression.

**Fix.** We read that error from the first block's header (`raster/lossy_lerc.h`). A mosaic's members are asked too.

**What failed.** The fix at first also opened one tile on a server. A silent server then held up the whole job at its start, even one that did not need that tile. So those got no warning, until the fix of [E42](e42-lossy-tiles.md) replaced the sample.

**Tests.** `test_e38_*` and `test_p22_*`.

**Cost.** A mosaic opens up to 64 more of its GeoTIFFs on a disk. A lossy tile among many sound ones can be missed.

**Second reader.** Tried LERC alone, with DEFLATE and with zstd, in both builds. An allowed error of 2 got the warning. A lossless file with zstd got none.
