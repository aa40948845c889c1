# R81: `VRT://` in capitals got past the checks of a view

Found by a tester of [M81](m81-unknown-source-beneath-a-view.md).

**How it showed.** With GDAL 3.6, `VRT://map.vrt?bands=1` still lacked the tiles of an unknown kind of source.

**Cause.** GDAL takes that prefix in any case, and our four tests for it did not.

**Fix.** All four ignore the case.

**Test.** `test_r81_` in `tests/regressions/sources/test_unknown_sources.py`.

**Cost.** None.

**Attacked** by a tester: `VRT://` and `Vrt://` behaved as `vrt://` in 18 cases, also nested and derived.
