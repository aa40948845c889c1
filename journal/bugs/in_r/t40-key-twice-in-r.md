# T40: R missed a repeated key in regions that only GDAL can open

Found as we mended [T26](../in_python/t26-regions-by-any-name.md).

**How it showed.** Under a name such as `/vsitar/...`, or with the text itself as the name, R took the last of two values where `run` refuses.

**Cause.** R could not get at the file's bytes, since sf has no call for that.

**Fix.** GDAL copies them as the cells of a raw raster. That replaces R's own reading of zip and gzip. JSON whose bytes cannot be had is refused.

**What failed.** Reading in rows of 16 KiB sought past the end of a zip member, which GDAL calls an error. So the raster has one row.

**Tests.** `test_t40_*`.

**Cost.** The file's size is not known, so it is read in rounds that grow fourfold. That reads it up to 2.4 times.

**Attacked.** A tester read sound regions under ten names, in archives too; all were counted as before.
