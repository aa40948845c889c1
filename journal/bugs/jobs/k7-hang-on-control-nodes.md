# K7: a job whose read hung on the control nodes outlasted its deadline

Found by an outside reviewer of 0.2.0.

**How it showed.** With a manifest that was a pipe and a deadline of 10 s, the job failed after 160 s, and its status mostly gave no reason.

**Cause.** A step counted as hung only after 15 s for each takeover so far, and 2 s later its node gave the job up. Only those 2 s of each round counted.

**Fix.** After a takeover, a step that gives no [sign of life](w3-computing-is-no-hang.md) for 3 s says so and counts. The patience before the next takeover still grows, so a slow read ends.
A driver begins a hung root again after 30 s, since there may be no other node. Its thread is replaced.

**Tests.** `test_k7_` in `tests/regressions/jobs/test_hangs.py`; `tests/cluster/test_lost_threads.py`; the script `ARootWhoseStepHangs` in `driver.txt`.

**Cost.** None measured.

A node with a hung step still gave up all its jobs, and not only that one, until [B1](../store/b1-unreadable-map.md) was mended.

**Second reader.** With three control nodes, jobs ended 12 s after a hang of 36 s was mended. With one they waited for over a minute, or failed (P27).
