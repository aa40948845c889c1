# W3: a task that was computing was taken to hang

Found by an outside reviewer of 0.2.0.

**How it showed.** A job with thousands of regions in one pack failed after ten minutes of computing, and blamed the disks.

**Cause.** The only sign of life was the count of cells done, which such a leaf raises once, at its end. A lead's or a root's own step had no sign at all, only its age.

**Fix.** Work gives signs of life (`base/pulse.h`): whenever it asks whether it was called off, merges an answer or is answered by the store, and for every 20 ms of processor time.
The last covers every long loop, in any analysis, but only for ten minutes after another sign, so that an endless loop still ends its job. Heartbeats carry this, and control nodes judge their own steps by it.

**Tests.** `test_w3_` in `tests/regressions/jobs/test_hangs.py`, the script `ALeafThatComputes` in `slot.txt`, and `AsioLoop.ProcessorTimeShowsLifeButNotForEver`.
The first sizes its job of 40 s by processor time, so that a busy machine does not matter. A second `test_w3_` does the same for a slow moving window.

**Cost.** The format of messages changed. An endless loop takes ten minutes to notice, where it took 15 s.

**Second reader.** One leaf that computed for over four minutes was never said to hang. A read that is slow but steady still was (J1).

**Second reader.** With the fix of J1, packs that each trickled for 40 s were never said to hang, under a deadline of 10 s.
