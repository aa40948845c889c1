# G80: on a busy worker, gaps in the heap still kept a job from running

Found by a tester who attacked [the fix of W80](w80-heap-in-pieces.md). It needs an `RLIMIT_DATA`.

**How it showed.** Beside another user's small, long leaves, a job of 2 s was refused 30 times in 45 s, and no deadline ran.

**Cause.** The worker started anew only for a leaf that had run alone. Any other refusal passed for a queue, though the neighbour's end would have freed nothing.

**Fix.** A refusal by that limit, while the other tasks hold a quarter of the budget at most, counts against the deadline and names the limit. At a job's sixth, the worker starts anew.

**Test.** `test_g80_` in `tests/regressions/limits/test_heap_in_pieces.py`.

**Cost.** The other leaves are then done again. A job that does not fit under the limit even in a new process can bring that about repeatedly, until its deadline.

**Attacked** by a tester: three mixes of four or five users, each for a minute on one core under the tightest ample limit, made no legal job fail. The worker started anew twice in one and never in the others, and tiny jobs took under a second.
No job was found that fits its budget but not a new process, so the cost above was not seen. `test_heavy_jobs.py` and `test_heap_in_pieces.py` passed ten times of ten on a busy machine.
