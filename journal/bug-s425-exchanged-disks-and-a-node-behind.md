# S425: two exchanged disks stopped the cluster if the third node was behind

Found by the independent test of the later fixes.

**How it showed.** control-1 was down while jobs were acknowledged. All three then started, the other two on each other's disks. After 65 s every node still answered 503, and control-1 said "No disk holds all that was acknowledged; bring one back, or restore a backup", though two did. Exchanging the disks again brought back the jobs.

**Cause.** Since [the fix of H402](bug-h402-exchanged-disks.md), another node's disk counts as damaged even if it holds every mark. Both stand aside, and the third cannot go on alone.

**Fix.** None was tried, so there is no cost yet. We kept the fix that caused it, since the old bug was worse.

**Test.** `test_s425_` in `tests/regressions/test_exchanged_disks.py`.
