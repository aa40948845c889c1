# D6: a copy of a local cluster took a dead node's ports if the original was paused

Found by a tester of the fixes. It is a hole in the fix of [O4](o4-copied-folder.md).

**How it showed.** The copy confirmed what the original's clients sent to that address. `cluster start` on a copy did the same, whether or not the original was paused.

**Cause.** `cluster up` knew a copy only by a member that answered, and `cluster start` did not look.

**Fix.** `cluster.json` says where the folder was at the last `up`. If it is elsewhere now and any of its ports is taken, it takes new ports throughout. `cluster start` refuses such a folder until `up` has run.

**Tests.** The two `test_d6_` in `tests/regressions/ledger/test_cut_off_repairs.py`.

**Cost.** A folder that was moved gets all new ports if a stranger has taken one.

**Second reader.** Brought up a moved folder with one empty disk and one taken port, on a store of its own and on a bucket. Both kept their map.
