# H8: a hostile user makes the others' slowest waits 3.9 times as long (open in part)

Found by an outside reviewer of 0.2.0.

**How it shows.** In `tests/faults hostile --seed 7305` on 8 cores, the others' p99 wait was 3.78 s under attack and 0.98 s without. Twice is allowed. On 32 quiet cores it was 1.36 s against 0.85 s.

**Likely causes.** [The accounts of processor time](../../processor-accounts.md#what-is-left) lists them. Above all, etcd waits for a core, and no priority within a node can change that.

**A first attempt, which failed.** The kernel shares the cores equally between nodes, so a low priority frees no core for another node. We therefore had an overdrawn thread sleep for 200 ms
whenever it had been kept waiting for a core (three lines in `take_sample`, in `net/time_account.cpp`). These are all runs of the unchanged trial, with that seed. They were held to 8 of 32 cores at a niceness of -15,
but other work shared those cores, since that niceness does not count between sessions either:

| Program | Load of the machine | Quiet p99 | Hostile p99 | Ratio | Quiet median | Hostile median | |
|---|--:|--:|--:|--:|--:|--:|---|
| Unchanged | 98 to 111 | 1.83 s | 6.56 s | 3.6 | 0.39 s | 1.29 s | Ended in its second pair, whose questions took over 72 s |
| With the sleeps | 60 to 64 | 1.31 s | 3.64 s | 2.8 | 0.35 s | 0.80 s | All other promises held |
| Unchanged | 64 to 184 | | 5.22 s | | | 1.26 s | Ended likewise, in its first period |

The loads differ too much to call that a gain, and it still misses. We did not keep it: a thread may sleep while it holds a lock, and an honest long job would sleep too on any busy machine.
In the first run, most of the slowest jobs had waited for their acknowledgement, and not for a worker. That points to the ledger's polls, which read every pending job. Cheaper ones need another layout of the ledger, which we did not try.

**The cause, traced** on 8 cores that ran nothing else, from each thread's `schedstat`. The honest load alone takes 5.8 of them, half of that in etcd. Under attack, his threads of low priority took 4.9 cores,
while etcd got 1.0 and its threads waited 8.8 s in each second. The ratio had grown to 6.4. Nobody had seen that, since the trial no longer started (H404): the import of its map without data was refused.

**Fix.** His work now sleeps, at places that hold no lock: before each errand, and between tiles, regions, searches and rows. His sandboxes are stopped by a signal. All of these must hold (`net/resting.h`):

- He is *busy*: overdrawn, or with several threads for each core, or with tasks of over two jobs for each core of a worker.
- Another user, who is not busy, has begun work on that node within 3 s.
- Under a quarter of the node's cores is idle, and other processes take over a quarter. So nothing rests on a worker that has its machine to itself.
- He has had 1/32 of the node's cores.

These are all runs, with that seed. Other work ran on the machine's other 24 cores.

| Rule | Pairs | Quiet p99 | Hostile p99 | Ratio | Hostile median | |
|---|--:|--:|--:|--:|--:|---|
| None | 4 | 0.71 s | 4.54 s | 6.4 | 1.24 s | |
| Busy after 1 s of processor time | 1 | 0.72 s | 2.26 s | 3.1 | 0.40 s | With a profiler running |
| After 0.5 s, and 1/64 of the cores | 2 | 0.83 s | 1.61 s | 1.9 | 0.36 s | An honest job of 1.9 s took 4.2 s |
| By the time that his threads are at work | 2 | 0.75 s | 2.12 s | 2.8 | 0.25 s | Too slow to notice him. `GOGC=400` saved etcd nothing |
| Also by three jobs on a core | 2 | 0.79 s | 1.53 s | 1.9 | 0.28 s | An honest job took 13 s, since resting kept its user busy |
| By four jobs, and never by two threads | 4 | 0.70 s | 1.64 s | 2.3 | 0.34 s | |
| **By three jobs, and never by two threads** | 4 | 0.76 s | 1.36 s | 1.8 | 0.35 s | Every promise held |
| The same program | 4 | 0.86 s | 2.12 s | 2.5 | 0.47 s | Only 1.0 core was idle in the quiet periods, against 2.3 |

The resting places between tiles and in searches came after these runs.

**What is left.** One pass in two is no proof. Most of the slowest jobs now come in the first 2 s of an attack, in which a worker holds only one or two of his jobs, like anybody's.
Control nodes know of his many jobs sooner, and could tell the workers; we did not try that. Through a single control node, a worker holds too few of his jobs to notice him before he is overdrawn.
The parsing of large bodies and the indexing of shapes have no resting place.

**Cost.** Where nodes share crowded cores, a busy user's work may get only 1/32 of each node's cores for as long as others send work, and up to a quarter of the cores may stay idle.
That hits an honest user with a large job too. We did not time such a job.

**Tests.** `tests/regressions/jobs/test_resting_work.py` and `tests/unit/net/resting_test.cpp`. `test_h8_` in `tests/regressions/security/test_hostile_waits.py` runs the trial if `QUIET_MACHINE=1` is set.
