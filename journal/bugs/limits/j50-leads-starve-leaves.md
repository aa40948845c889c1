# J50: leads that waited left no room for their own leaves

Suspected by an outside reviewer of 0.2.0, and real.

**How it showed.** One job with a polygon of a million vertices had 30 leads on a worker of one core, with `fan_in=2`. It failed at its deadline: "The workers have no memory for this job's tasks, though they run no others".
Twelve jobs that each take 3 s alone had not ended after two minutes.

**Cause.** A worker leads any number of branches, and each lead holds its polygons and its answers until its last leaf is done. Together they filled the worker up to its ceiling, so no large leaf could run, and no lead ever ended.

**Fix.** When a task finds no room, the worker puts leads aside until the rest hold half of its limit, and begins them again as room comes (`cluster/lead_room.h`). All workers choose them by one order, so no two wait for each other.

**Tests.** `test_j50_` in `tests/regressions/limits/test_memory_queue.py`, and `LeadRoom`.

The twelve jobs now end within a minute.

**Cost.** An order carries the time at which its job was submitted, so the workers' format changed. A lead that is put aside loses its answers, and waits on that worker even if another has room.

**Left.** The leads above one leaf always run. If those alone left it no room on the only worker, the job still failed at its deadline ([J60](j60-leads-above-one-leaf.md), since mended).

**Attacked.** A tester ran four such jobs at once, with a cancel on one worker, and with a kill and a pause among three. The results equalled that of the job alone.

**Checked.** The test's wait rose from 120 to 400 s (F52), which a second reader found to hide nothing. But without the fix it failed only one of three runs, and passed the others within 72 s (G55). So it now submits three such jobs, which take about 90 s with the fix. Without it, they had not ended after 130 s in three runs of three, nor after the full 400 s in two more.

A second reader found that as strict, by reading: the polygon, the settings and each job's wait are the same.
