# The index job

**Problem:** every worker built its own indexes, again after each loss, and the store held none.
**Choice:** a durable job writes each index to a folder of its own, and the map's record lists the winners.
**Result:** the job runs a builder of the kind `tables` for each map, and one of the kind `history` for each series.

## Where an index lies, and who knows of it

| Option | For | Against |
|---|---|---|
| In the map's folder | No record changes. | A zombie writes where readers look. The folder is confirmed data, which `store check`, the trash and take-overs guard. A history has several maps. |
| Its own folder, and a list in the store | Old releases ignore it. | A cold question pays one more round trip, and withdrawing means overwriting an object. |
| Its own folder, and a ledger key for each index | Map records never change. | Deleting a map and its entries must be one transaction, and a node of 0.4.0 would not know to do that. |
| **Its own folder, listed in the map's record** | Orders carry the list, so no read finds an index. A map that goes takes its entries along, even on a node of 0.4.0. | The record's revision changes, so the one that clients see is kept apart, as for corrections. |

The list is added to an order when that is dispatched, after the keys of remembered answers are made. So listing or withdrawing an index forgets no answer.

## What is wanted is in the record too

The declared legends could lie in the job's request. But then nothing could rebuild a withdrawn index once the job was forgotten.
So the job names only maps, and each record says that indexes are wanted, and for which legends. Each listed index has a checksum of what it was built from.
An attempt asks what is lacking, builds one index, lists it, and asks again. That one rule gives resuming, free repeats and rebuilding.

## When the cluster submits a job

| Option | For | Against |
|---|---|---|
| An event marks a map as due: an import, a withdrawal, a restore. This was the first version. | `cancel` holds, and a failing build is not repeated. | Every way in which a map comes to lack something needs its own mark: an upgrade, a replaced set, a series that grows past the threshold, a new kind of index. One failure left a map without indexes for good. |
| **Any series that lacks an index is due, unless its records say "not before".** | Imports, restores and upgrades need no code at all. | Each way of failing must set that time. All of them pass through one function. |

A failure pauses for ten minutes, doubling up to a day, and a cancellation for a day. Three control nodes make one job, because entering it rewrites the record of the series' first map.
The pause after imports is measured by each node's own clock. The ledger's clock moves once a minute, and a node that restarts only waits 30 s more.

The threshold counts the cells of the whole series, since a history pays on 40 small maps and tables on one large one. A core labels 250 million cells in half a second.

**Whose job is it?** In the owner's name it would have shown in a script's `jobs`, taken one of its pending jobs, been billed, and woken an autoscaler. A flag would have had to be read in each of those places.
A user's name that no token can have keeps it out of every list and quota that is kept by user. Only the totals had to learn of it.

Four things would have let it harm users, and were found by reading:

- A store that denies a call counts as absent. Under a bucket policy of 0.4.0, each refused write to `indexes/` would have opened that worker's circuit breaker for ten minutes of retries. Such a refusal, and a full store, are now final for that area.
- A job whose driver has died twice runs alone on a node. An automatic one fails instead.
- A job that is stuck makes its node give up all its jobs. An automatic one does not.
- A pending job keeps its maps from being removed. An index job does not, and drops a map that has lost its name.

## Series

A series is the maps of one owner and grid whose names are equal but for their numbers. Maps that a user names together get the commonest of those forms in their records.
A history records how many maps it holds. A map in the trash still counts, so replacing one year does not cost the others their history while the next is built. Once fewer are left, it holds purged cells and is withdrawn.

## Sets of regions

The job places each set when it comes to the map, not on submission, because the cluster must be able to build the tables again a year later. So it need not keep the set alive either: if the set changes meanwhile, the job begins that index again.
A listed index has a checksum for each legend and set that it covers. So a deleted set costs no build.
A set that cannot be placed is forgotten, or it would keep the map from ever getting tables.

## Computing answers again

| Option | Against |
|---|---|
| Ask the query again with `no_reuse` | It is refused for the largest maps, takes a place in the users' queue, and has a deadline of a minute. |
| **Run one layer's order again, without indexes, cut by place** | A mistake in planning or placing is repeated, but no index has a part in those. |

A share of the answers alone is no bound: a planet's answer costs 7,000 core-seconds from the cells. So the same share bounds the time, by a pause after each recheck.
Answers from tables are rare beside those from histories, so each kind is counted apart.

A builder is deterministic, so building a wrong index again would serve the same wrong answers until the next recheck. The map is barred instead, until a user asks.
Control nodes remember answers, so the keys of those hold a count of the times that the map was barred.

## The collector's one exception

Every other folder is dead only if a record says so. An index is dead if no record says that it lives, because after a restore of an older ledger no record would ever name it.
Two things bound the harm: the area `indexes/` holds nothing else, and both folder names must be ids of sixteen hexadecimal digits. Folders of a pending job are spared, and only a pending job can list one.

Index bytes could count towards `max_map_bytes_per_user`. But a restore from the trash checks that quota, so an index could then block one. They have an equal allowance of their own.

## On one machine

`import --to --tables` runs the same builder on threads. On a synthetic continent of 268 M cells, that took 5.2 core-seconds and 3.5 MB, beside 13.3 MB of cells.
A census under a new legend then took 1.7 to 2.2 core-ms, against 17 to 20 from the folds that such a folder always has. So they are built only on request.

## How it was tested

- `simulate --indexes` indexes every map, rechecks every answer, and has clients declare legends and report faults. Its maps are too small for real tables, so it tests the records, the listing and the collector.
- `tests/cluster/test_index_faults.py` kills or freezes the driver or the workers once a build has begun, while a client compares its answers with those from the cells.
- `tests/cluster/test_automatic_indexes.py` changes the digests in a real table and seals it again. The wrong answer is given once, and then caught. The first version of that test changed only digests that no job used, and so planted nothing.
