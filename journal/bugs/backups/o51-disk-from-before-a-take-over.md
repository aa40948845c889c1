# O51: `restore --from-disk` took a disk from before the last take-over

Found by a tester of the operator's tools. It is a hole in the fix of [O3](o3-lagging-disk.md).

**How it showed.** One machine had been broken since a restore. A later restore from its disk said nothing, and the take-over replaced the two disks that had all that came since.

**Cause.** Any disk that had all of a former ledger passed for one to which the store was being given back.

**Fix.** That now takes `--give-back`. Unlike `--accept-loss`, it still refuses a disk that lagged in that former ledger.

**Test.** `test_o51_` in `tests/regressions/backups/test_later_restores.py`.

**Cost.** One option. Four older tests that give a store back have it now, and are otherwise the same.

**Attacked.** A tester restored from one disk three times in a row, which held. A take-over that failed just after it wrote the new marks could no longer be repeated (G52).

**What failed.** A take-over that was broken off after its new marks could not be repeated, since it took itself for a later one (G52, found by a tester of the fixes). The test is `test_g52_`.

**Checked.** A second reader found those four as strict: with `--give-back` the program makes the same checks that it made without it, and `test_o3_` still sees a lagging disk refused.

**Attacked again.** A take-over that was broken off twice could be repeated, and one that another had overtaken was still refused. But running `restore --from-disk` again in between takes `--give-back`, as its message says.
