# G2: a job that ended while the store was away moved back after two old disks

Found by a tester of the proof of the store.

**How it showed.** The store was away. A job was cancelled, or its last step had just been proven, and a read showed it as ended. Before the store was back, two control nodes
returned on disks from before that end. The job was pending again, and an import needed its source again.

**Cause.** Reads went on without the store, on the strength of every member having the change ([C11](c11-unmarked-job.md)).

**Fix.** No end, and no map, is shown before the store's marks cover it (`control/proof/marked_changes.h`). Two more things keep reads going:

- The nodes write into the ledger how far the marks have come. So a node that has lost the store, or starts on a full one, still shows all that is safe.
- A cancel has two steps. The first stops the job at once, and it is shown as pending with that reason. The second ends it, on proof.

Showing an unmarked end as `pending` would be simpler, but another node may have shown it as done. So it gets 503.

**What is left.** A failure at the deadline: [G20](g20-deadline-in-an-outage.md).

**Tests.** `tests/regressions/requests/test_shown_ends.py`. The tester's two cases waited for the end to show in the outage, which no fix can allow. They now ask that whatever any read has shown stays so.
The simulator has marks now, and checks each end that a client is told.

**Cost.** Seeing a job's end waits for one more put of an empty object. A small job took 93 ms in place of 63 on a folder, and 307 in place of 273 on a bucket that takes 20 ms a call (medians of 30, at a load of 55).
A job that ends in the milliseconds in which the store goes away gets 503 until it is back, and so do the lists that hold it. A cancel takes two writes and two proofs.
The ledger has the new key `live/marked`, which is written once a second at most, and a job's record has a new member.

**Second reader.** Ran 700 jobs with cancels through kills, pauses, outages and old disks, and no end moved back. Found O20: on a full store, a cancel or a new legend closed the list of jobs or of maps.

**What failed.** On a store that refuses even empty objects, one cancel or one new legend closed a list until there was room (O20, found by a tester of the fixes). Now a legend is shown unmarked,
and a cancelled job stays pending there. One that may have written files still ends, so that they are collected, and its lists get 503 until the store takes a mark. The test is `test_o20_`.
