# P3: a task never left a pool whose workers had all lost the store

Found by a tester who checked the promises on a cluster under load.

**How it showed.** Three of six workers got 503 for everything. An import stood still beside three idle ones, and so could a census while those were busy.

**Cause.** A retry went to its own pool's queue, or to the spare queue. Workers that fail at once are always idle, so they took it from either.

**Fix.** After its third outage a leaf goes to each pool in turn, and gets no spare copy for 8 s.

**Tests.** `test_p3_` in `tests/regressions/store/test_pools_without_store.py`, and `ALeafThatKeepsMeetingOutagesGoesToEachPoolInTurn` in `slot.txt`.

**Cost.** After an outage for everybody, the leaves that met it may run in pools that have not cached them.

**Second reader.** A pack that no pool could read still failed its job, with the true reason.
