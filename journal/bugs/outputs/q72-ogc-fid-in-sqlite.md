# Q72: SQLite took the polygons' `ogc_fid` for its key

Found by a tester of F71.

**How it showed.** In QGIS, repeated values failed with "UNIQUE constraint failed", and a null became a number.

**Cause.** That is the driver's own name for the key.

**Fix.** Values that cannot be a key go into a column `ogc_fid_`.

**Test.** `test_q72_` in `tests/regressions/in_qgis/test_qgis_databases.py`.

**Cost.** That column's name changes.

**What failed.** With another name for the key, GDAL hides the column `ogc_fid` as it reads the table.

**Attacked.** The finder's test wanted the column's own name, and still fails. A second reader confirmed that QGIS cannot show such a column beside another key. The new test wants the same values and nulls, and fails without the fix. The column `OGC_FID` then holds row numbers. Polygons that have an `ogc_fid_` too are refused.
