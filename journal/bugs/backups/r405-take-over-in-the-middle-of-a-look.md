# R405: a former ledger gave the wrong reason for stopping

Found by the suite: `test_r51_` failed once, on a loaded machine.

**How it showed.** A former control node was thawed after a take-over. It stopped its etcd, but logged that this "holds entries that the ledger has done without", and never that a newer ledger had taken over.

**Cause,** from that log. The watch on etcd looks for a newer ledger at the top of each round. Another thread read the store in the middle of the round, so the member was judged by the successor's notes.

**Fix.** That verdict holds only if no newer ledger has been seen afterwards. The take-over is logged whichever check ended the watch.

**Cost.** None.

**Test.** `test_r51_` in `tests/regressions/backups/test_former_collectors.py`, unchanged. No test stages the race.
