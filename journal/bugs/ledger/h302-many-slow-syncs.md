# H302: the syncs of one put count as one silent call

Found by the independent test of the promises. It is what remains of [H201](h201-drafts-of-marks.md), whose test slows only regular files. It breaks O22, U1 and 11.

**How it showed.** Each `fsync` in the store took 4 s. For the 150 s that we watched, a tiny job's submission got 503, and the node said every 15 s that its threads hang.
At 3 s the job was done in 48 s, and at 1.5 s in 18.

**Cause.** `FolderStore::try_put` syncs the file and every folder above it, which makes five syncs for a result. Nothing shows life between them.
So the put is given up after 15 s, and so is each further try.

**Fix.** Every sync shows life before it begins and once it has returned. One call that is silent for 15 s is still given up.

**Test.** `test_h302_` in `tests/regressions/ledger/test_many_slow_syncs.py`.

**Cost.** Two counts for each sync, which were not timed. A write to such a folder is waited for as long as each sync returns.
