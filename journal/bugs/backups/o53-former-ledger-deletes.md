# O53: a former ledger removed a map that its successor had restored from the trash

Found by a tester of the operator's tools. It is a hole in the fix of [C1](c1-former-collector.md).

**How it showed.** On a slow store, removals went on for 8 s after `take-over` had returned. A former node that was paused in its first removal woke later, and destroyed a map whose restore the new ledger had confirmed.

**Cause.** The collector looked at the store's owner once for 32 removals. And no look can stop a removal that has been sent.

**Fix.** It looks again whenever its last look began over 250 ms ago. Before it removes anything from a folder, it puts a notice there, and only then looks.
So a new ledger sees each folder from which something may still go, and does not restore it from the trash.

**Limits.** A store that may be full is emptied without a notice if it refuses one. That was [R51](r51-full-store-without-notice.md).

**Test.** `test_o53_` in `tests/regressions/backups/test_former_collectors.py`.

**Cost.** A put, a removal and a listing for each dead folder, and up to four listings a second while removing. An item whose removal was only announced is not offered after a restore, though it is whole.
Its time in the trash was over, or it had been purged.

**Attacked.** A tester paused the collector in a result and in a set of regions, which held, and a bucket that refused notices was still emptied. But after a notice that got 503, a restored map lost an object (G53).

**What failed.** At first any refusal would do, also one for too many requests (G53, found by a tester of the fixes). The test is `test_g53_`.

**Checked.** The simulator's judge no longer poisons the collector's notice as if a job wrote it. A second reader found that as strict: no check changed, and a notice that stays behind still counts as garbage.
