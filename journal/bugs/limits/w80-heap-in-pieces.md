# W80: gaps in a worker's heap kept a job from running for good

Found by CI: one run of `test_the_largest_tasks_of_four_users_at_once_kill_nobody` waited two minutes for a job that takes half a second alone.

**How it showed.** Under an `RLIMIT_DATA` of 1 GiB, in one of 20 repeats on a busy machine. For ten minutes, an otherwise idle worker refused every try of four jobs as having "no memory".

**Cause.** That limit counts the whole heap, with its gaps. The worker had 28 MiB resident and a heap of 643 MiB, of which 641 were free. A few small blocks that had outlived
four users' large tasks cut it into pieces of 45 MiB at most. The task needs blocks of up to 115 MiB, and those no longer fitted beside the heap. Nothing ever moves the small blocks.

**Fix.** If the limit refuses a leaf that ran alone and within its budget, the worker executes its program anew, as it does for lost threads. No other leaf is lost, and the try counts
against the job's deadline as before, so this cannot go on for ever. Tasks now also leave the last 32 MiB of the limit free: we saw blocks of 7 MiB refused, and a new thread's stack takes 8.

**Test.** `test_w80_` in `tests/regressions/limits/test_heap_in_pieces.py` cuts up a real worker's heap. With this and [W81](w81-leaves-that-stop-each-other.md), the four jobs ended
within 12 s in each of 50 repeats. The reserve has no test of its own.

**Cost.** None without an `RLIMIT_DATA`, but for a system call for each block of 1 MiB or more. With one, the worker started anew in 15 of those 50 repeats, and the branches that it leads are then done again.

**Attacked** by a tester: `test_heavy_jobs.py` passed 30 times of 30 on a busy machine, 16 of them on one or two cores, and the worker started anew in 17. Mixes of five or six users under the tightest ample limit gave no endless new starts and no wrong digest.
The tester also found that a leaf which never runs alone still waited for good ([G80](g80-gaps-on-a-busy-worker.md)).
