# C18: one user's legends stopped the collection of garbage

Found by an outside reviewer of 0.2.0.

**How it showed.** With 2,500 legends of 16 KiB, every round of the collector timed out, and a restart took 40 s.

**Cause.** All live records were read in one call, which got the time that the small calls before it had needed: 0.4 s.

**Fix.** The collector, and a poll that starts afresh, read 512 records at a time, and further pages get 4 s each. A last call lists the keys and reads what was written meanwhile,
so the whole is of one moment. Pages at one past revision would have been simpler, but a member that has skipped writes agrees with the others about the past.

**Tests.** `TrashTest.ALedgerThatIsTooLargeForOneAnswerIsStillCollected`, which was seen to fail without pages, and `EtcdTest.ALongListIsOfOneMomentWhateverChangesBetweenItsPages`.
`test_c18_` in `tests/regressions` took minutes and hung on the machine's speed. It now has 520 maps and a restart, and guards the pages on a real cluster; it passed before too.

**Cost.** Over 512 live records, such a read takes three calls or more. Legends stay in the live records, so etcd still passes over them all for each poll.

**Second reader.** Had over 540 maps, without legends, through a rolling upgrade and a kill. All three nodes listed as many, and in a run without load a deleted map
was collected.

**The reviewer's case then passed only by chance.** It allows 40 s. A round visited all its 6,000 folders, with a pause of 5 ms after each, so new garbage waited for the rest of one round
and half of the next. With 100,000 results and three control nodes, a purge would have taken over half an hour. Now a round ends when the next is due, and the sweep goes on from there
(`control/garbage/visits.h`). Folders that are new, purged, due or reported by another node take every second turn. The test is `CollectorTest.FreshGarbageDoesNotWaitForASweepOverTheWholeStore`.
A large store is now listed at each step of the clock, as a small one always was.
