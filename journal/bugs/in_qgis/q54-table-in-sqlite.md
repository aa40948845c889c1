# Q54: QGIS refused to save a table without shapes to SQLite

Found by a tester of the fixes. The fix of N53 caused it.

**How it showed.** `CLASSES=x.sqlite` failed with "would lose rows".

**Cause.** The check reads the file back, and GDAL hides such a table unless it is asked for all.

**Fix.** It is asked for all.

**Test.** `test_q54_` in `tests/regressions/in_qgis/test_qgis_publishing.py`.

**Cost.** None.

**Attacked.** A tester read the change and ran the first case again. It held, but only for some names ([T74](t74-sqlite-by-any-name.md)).
