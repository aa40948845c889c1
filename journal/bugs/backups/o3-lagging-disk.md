# O3: a restore from a disk that lagged destroyed acknowledged jobs

Found by a tester of the operator's tools.

**How it showed.** A node was down while a job was done. `restore --from-disk` and `take-over` on it said nothing, and the two disks that had the job were wiped.

**Cause.** Nothing compared the disk with the store's marks, and an operator had no way to tell which disk was the best.

**Fix.** The restore refuses a disk that is short of a majority's marks, and names the node whose mark is highest. A take-over leaves a copy of the former marks, so this also holds when a store is given back.

**What failed.** The first fix had three holes, two of which the same tester found. The other nodes could go on between the restore and the take-over, so both now check.
A disk from before a repair had no marks to be held against, and is now refused. And the copy of the marks missed what the former ledger confirmed during the take-over, so it is brought up to date afterwards.

**Tests.** Those named `test_o3_` in `tests/regressions/backups/test_take_overs.py`. Older tests that mean to use any disk now say `--accept-loss`.

**Cost.** One option, and one empty object in the store for each take-over. Without the store, the option is needed.

**Second reader.** A lagging disk was accepted without `--accept-loss` once the better nodes had stood aside (R21).
