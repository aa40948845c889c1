# V70 (open): an old disk can still lose jobs to elections that the store never heard of

What remains of [O72](bug-o72-forgotten-elections.md). Its developer named the limit, and a tester reproduced it.

**How it shows.** A and C start while the store takes no writes, skip terms, and hold 11 elections. A is frozen. C returns on a disk from before that start, and it and B skip to the same term, since the store still takes no writes.
The store then works again, and they acknowledge a job. A is thawed while C restarts. Half a minute later the ledger has gone on from A alone, and the job gets 404. With C's good disk, it is kept.

If A and B were restarted instead, all three answered 503 for the 270 s that we waited. Stopping A ended that, and the job was there.
Without a skip of A's, 470 unmarked elections gave the same refusals. We waited 50 s, and did not try that with a frozen A. Those two runs were made before skips were noted in the store.

**Cause.** A's log has a later term than the job, so it passes every mark. The skip is only a guess at how many terms were forgotten.

**What was tried.** The skip of O72, and then a note of each skip in the store. Each made the case rarer, and no third fix was tried. A node that did not vote until the store had taken its note would end the first case,
but a full store could then not be emptied after a restart.

**Test.** `test_v70_` in `tests/regressions/test_forgetful_members.py`, which is expected to fail. It has the first case.
