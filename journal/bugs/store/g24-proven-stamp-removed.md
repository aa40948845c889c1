# G24: a restarted node removed the stamp that the ledger held, and the cluster refused its own store

Found by the simulator. The fix of G8, a hole in that of [H1](h1-copy-of-the-store.md), caused it.

**How it showed.** After errors of the store and a restart, every node said that the real store was an old copy, and no job ended.

**Cause.** A stamp that was not proven is removed, and its number is used again. If that removal failed, two stamps had the highest number. The node's next process kept one of them, and it could be the wrong one.

**Fix.** Of an earlier process, all stamps with its two highest numbers stay. Its last proven one is always among those, even if a removal lands late.

**Test.** `Stamps.WhicheverAnEarlierProcessMayHaveProvenLastStays`. The fix costs a few empty objects.

**Afterwards.** The simulator passed 100,000 new seeds, from 7,000,000 on, at 6d805f94.
