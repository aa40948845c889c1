# K13: a remote member that changed beneath a warp gave a mixture

Found by an outside reviewer of 0.2.0.

**How it showed.** A `/vsicurl/` member of a mosaic was replaced while a warp of that mosaic was read.

**Cause.** Only the warp's own source had its version pinned.

**Fix.** `raster/vrt/sources.cpp` now visits the members at every depth, and pins each that GDAL would fetch for itself.

**Tests.** The test of K13 in `tests/regressions/sources/test_remote_maps.py`.

**Second reader.** Replaced a member, named in nine ways, beneath two warps and two mosaics. None gave a mixture.
