# T27: Python's save replaced the file behind an array of a WarpedVRT

Found by a tester of the fixes in the clients.

**How it showed.** With `overwrite`, patch ids replaced the land cover. This was a hole in the fix of [Q6](q6-file-of-an-array.md).

**Cause.** The name of each input was taken for a path, and this one is `WarpedVRT(land.tif)`.

**Fix.** Any file whose path stands within such a name is an input, as in `GTIFF_DIR:1:land.tif`, `file://...` and `vrt://...`. So it is for a VRT's sources.

**Tests.** `test_t27_...` in `tests/regressions/reading/test_maps_by_any_name.py`.

**Cost.** None.

**Second reader.** Tried a warp, `GTIFF_DIR:`, `file://` and `vrt://` of a VRT. Each file was spared, and another name could still be saved.
