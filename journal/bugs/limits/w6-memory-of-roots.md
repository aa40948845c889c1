# W6: the roots of a control node had no limit together

Found by an outside reviewer of 0.2.0.

**How it showed.** 28 legal jobs, each waiting for one slow pack, took a control node past 8 GiB.

**Cause.** Each root had a limit of its own, but only workers had one for all tasks together.

**Fix.** All roots share four times `task_memory_bytes`. Large merges and conclusions take turns within half of that (`cluster/merge_queue.h`). A lead that would wait for answers while the other half
is full drops what it has merged, and keeps only the answers. That also leaves room for the leaves on a worker that leads. A result counts until it is stored. A large root that finds the node past the limit gives up all that it holds and
starts again later. The oldest such job goes first in memory, so all end in turn. That wait is a queue, and does not count against the deadline.

**What failed.** At first there was only the limit. Merges that began together passed it twofold before any looked at its meter, and each thread's heap kept its own peak: 570 to 690 MiB in the test,
where it is now 300. A control node now also trims its heap as it grows.

**Tests.** `test_w6_` in `tests/regressions/limits/test_job_memory.py`. It now runs at an eighth of the size, and also requires that every job is done. `MergeQueueTest` has the turns.

**Cost.** A job that makes room does its pass again. A control node runs its largest merges one at a time.

**Second reader.** Twice cancelled half of 60 large jobs on one node, with a slow pack or killed workers. The rest were right, and the node stayed under 250 MiB. No job had to make room, so that path was not tried.
