# P21, P23, P24: holes in the fixes of U5, F20 and F26

Found by a tester of the fixes.

**How it showed.** A tile index lost its `Resampling` (P21, which the fix of U5 had caused). Through `vrt://`, a skipped STAC asset was a gap (P23). A setting for one path hid a side file in an archive (P24).

**Cause.** Our VRT of the tiles was built without the method. GDAL opened the source of `vrt://` by itself. We undid the setting only for the archive's own name.

**Fix.** The method is passed on, `vrt://` is given our VRT of the tiles, and the setting is undone for each name that we open.

**Tests.** `test_p21_*`, `test_p23_*` and `test_p24_*`.

**Cost.** None.
