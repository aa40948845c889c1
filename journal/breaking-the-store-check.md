# Breaking the store check

[The check of the store](store-check.md) and [the upgrade of all control nodes together](upgrades.md) were tried by following the manual, with the released 0.3.0 as the old program.
Three things gave way and were mended. One way to lose a restored map was left, and [mended later](bugs/backups/v85-paused-collector-of-0-2-0.md). Each trial ran once or twice, on six cores of a busy machine.

## What gave way

**A take-over skipped its minute of watching.** One of three nodes of 0.3.0 was upgraded alone, and the other two were then paused. The new node saw no older one, claimed its place in the store,
and so left the note of its release, although it never had a quorum. A take-over believed that note, and ended within a second. Without the note, it saw the old nodes wake after 15 s, and refused.
Now the note goes with the first mark, which needs a quorum. Leaving it to the tidying alone was rejected, as a cluster that ran for less than a second would then have none.

**Restarts hid that the background check never ends.** Its age began at zero with each start, so `PatchcensusStoreUnchecked` could not fire in a cluster that restarts within 30 days.
The ledger now holds the clock's reading at the last end, at the cost of one write for each pass. Two other ways were rejected, and not built:

- Going on where the last process stopped. A pass would count as whole although the losses of its first part had been forgotten.
- An alert over 30 days of a counter. Prometheus keeps 15 days by default.

So such a cluster still does not read its last results by itself, but it says so.

**`cluster up` was silent for two minutes** on an incomplete copy, whose reason it knew within seconds. It now gives that after 20 s, like every other reason.

## What held

| Trial | Outcome |
|---|---|
| An upgrade with 19 pending jobs and an import: regions, discs, grids, windows, requests too long for the ledger, Web Mercator, a deleted map | All were done. Each gave what a new job gives, where its map still existed. The censuses had the digests of 0.3.0, but for discs and a grid in kilometres on Web Mercator, which are now measured on the ground. The 19 stored results were unchanged. |
| One node of 0.3.0 frozen through that upgrade, and woken | It answered 503 to a read and to a delete, and disturbed nobody. It voted again once it had the new program. |
| A restored node started for a look, before a take-over from 0.3.0 | It left no note, and the take-over watched. |
| A move with `cp -r`, a part of a table gone and a pending job's polygons emptied | All three nodes refused, and `store check` named both. After `accept-losses` the job failed and named its object, the other pending job was done, and a restart asked nothing. |
| Two copies, each with another loss, swapped for 25 s at intervals of up to 50 ms | All 1,044 changes were refused. The original was then taken. |
| Three results of several maps, and the polygons of a pending one: each of 8 objects with one wrong bit, and then gone | Each was named, and nothing else. |
| A node that slept through a move | The guard holds, and now has a unit test. |
| The derived certificate with the wheel's OpenSSL and etcd | Three nodes formed a ledger, and `store check` and `accept-losses` reached it. |

**No newer etcd was tried.** The newest on conda-forge is 3.4.16, which the program refuses. So 3.5.16, which it accepts, has not met the Ed25519 certificate.

## A paused collector of 0.2.0

The tests of V82 show that a take-over refuses a former ledger with signs of life, and sees a removal that lands within the minute. That is the rule as it was stated.
But the earlier test let the removal land after the restore, and that still costs a restored map an object. So it is back, unchanged, as the known issue V85.

Only the store can fence that collector outright, by withdrawing its access. It lists a dead folder and removes what it found, with no further look at who owns the store.

| Option, not built | Why not |
|---|---|
| A spare of every object at the restore | It copies a whole map within one request, and a collector that was paused before its listing removes the spares too. |
| Restoring into a new folder | That would be safe, but needs a job that copies, and a map whose folder is not named by its version. |
| Refusing all that is in the trash of 0.2.0 | It gives up each such item for certain, to save one by chance. |

## What is left

- The place is read before and after each step. A mount that was swapped and swapped back within one step did hide a loss: random swaps had missed that, but pipes in the place of two objects hit it every time.
  A step now reads a folder through one descriptor, whose place it checks first. A bucket has no such handle, so an endpoint that fails over to a replica and back within 3 s can still hide one.
- A bucket that always answers 500 for one object stops the check there, and that cannot be accepted. The message names the object, and the manual now says what to do.
- A node that refuses a copy begins its answers to reads with "cannot reach a majority of the ledger", and gives the true reason only in brackets.
- `accept-losses` refuses a list that an editor has given a byte order mark, and names line 1.
