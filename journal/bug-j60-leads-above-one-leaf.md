# J60: the leads above one leaf can leave it no room (open)

What [the fix of J50](bug-j50-leads-starve-leaves.md) left.

**How it shows.** One worker of one core had `task_memory_bytes` of 64 MiB, `fan_in=2`, `pools=64` and `grain_side=2`. A job with a polygon of 1.2 million vertices failed at its deadline:
"The workers have no memory for this job's tasks, though they run no others". With a flat tree it ended within seconds. Smaller polygons and shallower trees went on, slowly. It was not seen with the default `fan_in`.

**Cause.** Each lead holds its branch's polygons, and a polygon that crosses the whole map is in every branch. The leads above the first leaf are never put aside, since nothing could end without them.

**Why it is open.** No fix was tried. A lead would have to let go of its polygons while it waits, and fetch them again to merge or to send a task anew. That changes the leads of every analysis.

**Test.** `test_j60_` in `tests/regressions/test_memory_queue.py`.
