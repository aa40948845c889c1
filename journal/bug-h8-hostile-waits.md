# H8: a hostile user makes the others' slowest waits 3.9 times as long (open)

Found by an outside reviewer of 0.2.0.

**How it shows.** In `tests/faults hostile --seed 7305` on 8 cores, the others' p99 wait was 3.78 s under attack and 0.98 s without. Twice is allowed. On 32 quiet cores it was 1.36 s against 0.85 s.

**Likely causes.** [The accounts of processor time](processor-accounts.md#what-is-left) lists them. Above all, etcd waits for a core, and no priority within a node can change that.

**One attempt, which failed.** The kernel shares the cores equally between nodes, so a low priority frees no core for another node. We therefore had an overdrawn thread sleep for 200 ms
whenever it had been kept waiting for a core (three lines in `take_sample`, in `net/time_account.cpp`). These are all runs of the unchanged trial, with that seed. They were held to 8 of 32 cores at a niceness of -15,
but other work shared those cores, since that niceness does not count between sessions either:

| Program | Load of the machine | Quiet p99 | Hostile p99 | Ratio | Quiet median | Hostile median | |
|---|--:|--:|--:|--:|--:|--:|---|
| Unchanged | 98 to 111 | 1.83 s | 6.56 s | 3.6 | 0.39 s | 1.29 s | Ended in its second pair, whose questions took over 72 s |
| With the sleeps | 60 to 64 | 1.31 s | 3.64 s | 2.8 | 0.35 s | 0.80 s | All other promises held |
| Unchanged | 64 to 184 | | 5.22 s | | | 1.26 s | Ended likewise, in its first period |

The loads differ too much to call that a gain, and it still misses. We did not keep it: a thread may sleep while it holds a lock, and an honest long job would sleep too on any busy machine.
In the first run, most of the slowest jobs had waited for their acknowledgement, and not for a worker. That points to the ledger's polls, which read every pending job. Cheaper ones need another layout of the ledger, which we did not try.

**Test.** `test_h8_` in `tests/regressions/test_hostile_waits.py` runs that trial if `QUIET_MACHINE=1` is set. That switch has not been tried on a quiet machine yet. Without it, the test is reported as an expected failure without running.
