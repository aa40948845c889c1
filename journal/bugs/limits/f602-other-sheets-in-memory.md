# F602: sites from a workbook took memory for all its other sheets

**Found by** the independent test of the last fixes. The fix of [C609](../regions/c609-times-as-coordinates.md) caused it, so no release has it.

**How it showed.** One site beside a sheet of 2 million cells took 1,322 MB, and 103 MB before that fix. Beside 6 million it took 3,861 MB.

**Cause.** The check for times parsed every sheet, and then looked at one.

**Fix.** It parses only that one. The first case now takes 104 MB.

**What it does not change.** The wheel still parses every sheet once, since its GDAL cannot read workbooks.

**Test.** `tests/regressions/regions/test_sites_beside_a_large_sheet.py`.
