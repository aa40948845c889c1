# J60: the leads above one leaf could leave it no room

What [the fix of J50](j50-leads-starve-leaves.md) left.

**How it showed.** One worker of one core had `task_memory_bytes` of 64 MiB, `fan_in=2`, `pools=64` and `grain_side=2`. A job with a polygon of 1.2 million vertices failed at its deadline:
"The workers have no memory for this job's tasks, though they run no others". It was not seen with the default `fan_in`.

**Cause.** Each lead held its branch's polygons, and a polygon that crosses the whole map is in every branch. The leads above the first leaf are never put aside, since nothing could end without them.

**Fix.** When a task finds no room, the leads that stay release their polygons, and read them again to merge (`Lead::release_polygons`).

**Test.** `test_j60_` in `tests/regressions/limits/test_memory_queue.py`, which fails without the fix for the reason above. At first its comb's teeth crossed all 256 leaves.
With the fix that job ends too, but took 15 minutes on a busy machine. So the teeth now lie in the first leaf alone. The settings, the vertices and the wait are the same.

**Cost.** Such a lead reads its polygons twice, and merges only once all its answers are there.

**Left.** Those leads keep their answers. If these alone filled the only worker, the job would fail in the same way. We know of no such job.

**Second reader.** The old test was wrong: with 2 GiB for a task, its job was 41% done after 15 minutes on a busy machine, and the test waits two. The new one fails without the fix, for the same reason. Jobs with medians, patch tables and distances gave the results that they give with ample memory.
