# P71: a take-over overlooked a set of regions that had only a spare

Left by the fix of [R51](r51-full-store-without-notice.md), and found by reading.

**How it showed.** The set was missing from the object `kept`. A restored ledger that knew its folder only as an upload could so have collected it. The test shows the omission, not that loss.

**Cause.** `keep_present_folders` looked for the GeoJSON under its own key alone. Maps were not affected, since it notes their folders whatever they hold.

**Fix.** It uses `find_promised`, which knows spares.

**Test.** `test_p71_` in `tests/regressions/store/test_spare_heads.py`, which fails without the fix.

**Cost.** None.

**Attacked.** A tester read the change and ran its test. It held.
