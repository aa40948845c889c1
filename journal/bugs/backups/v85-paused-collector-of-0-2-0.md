# V85: a paused collector of 0.2.0 empties a map that was restored

What remained of [V82](v82-former-collector-of-0-2-0.md).

**How it showed.** A node of 0.2.0 is paused while it removes a purged map. A backup from before the purge takes over, and the map is restored from its trash. The node wakes, and the map loses objects.

**Fix.** That collector touches only folders of which its ledger has a record. So the item is copied to a folder with a new id, and is named only after a proof and a look at the copy (`control/garbage/out_of_reach.h`).
The id follows from the old folder and the take-over, so a repeated request goes on with the same copy. A take-over knows that version by a store without stamps, and a bucket also shows it by the lack of a tripwire.

| Option, not built | Why not |
|---|---|
| Refusing every such item | The kept store of 0.2.0 has a map in its trash, and promises 28 and 29 say that it comes back. |
| A new attempt's folder below the same id | A collector that was paused before it listed the attempts takes that for one that lost. |
| A new folder, but the old version | The collector and the trash both find a map's folder by its version. |
| Copying after every take-over | It needs room and time for the whole map, where a notice and a spare head are enough. |

A result cannot change its id, and can be computed again. So one that had expired before such a take-over is refused.

**A job that runs again.** The only control node of a 0.2.0 cluster needs no second opinion. If it is paused in a round, it wakes to list the attempts of a job that its ledger has ended, and removes the new ledger's as one that lost.
So a job that an earlier release accepted writes to `JOB_apart/`, of which no old ledger has a record. The job's own record tells, since it lacks the field `is_fenced`.
Doing so only after a take-over from 0.2.0 would need a look at the store before each job. Giving the store a new identity would stop that node outright, but every node would have to look for two names.

**Limits.** The old folder stays.

**Tests.** The two `test_v85_` in `tests/regressions/store/test_spare_heads.py`, and `AJobOfAnEarlierRelease` in `collector_test.cpp`.

**Cost.** Such a restore needs the time and the room for a whole copy, which was not timed. An expired result of 0.2.0 cannot be restored.

## Since 0.4.0

The code that this page describes has gone: [a running cluster now upgrades only from 0.4.0](../../old-programs.md).
