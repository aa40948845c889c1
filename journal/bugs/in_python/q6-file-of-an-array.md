# Q6: Python's save replaced the file behind a DataArray

Found by a tester of the fixes.

**How it showed.** With `overwrite`, patch ids replaced the land cover. This was a hole in the fix of L18.

**Cause.** The result knew only the temporary copy as its input.

**Fix.** It also knows an array's source and a dataset's files.

**Tests.** `test_q6_...` in `tests/regressions/clients/test_client_corners.py`.

**Cost.** None.

**Second reader.** Tried links, VRTs, warps and xarray's own opener. An array of a `WarpedVRT` still let its file be replaced (T27).
