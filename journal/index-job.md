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

A loop that submits a job whenever a map lacks something was rejected. It would undo `cancel`, and repeat a failing build for ever.
Instead an event marks the map as due: a withdrawal, a restore or a replacement. Submitting the job clears the mark in the same transaction, so three control nodes make one job.

A series has no name of its own. It is all the indexed maps of one owner with one size and transform. A history records how many maps list it.
If fewer live ones do, a year has been deleted or replaced, and the history is withdrawn at once. Keeping it until a purge would serve the other years a little longer, but each record would need the versions of all of them.

## The collector's one exception

Every other folder is dead only if a record says so. An index is dead if no record says that it lives, because after a restore of an older ledger no record would ever name it.
Two things bound the harm: the area `indexes/` holds nothing else, and both folder names must be ids of sixteen hexadecimal digits. Folders of a pending job are spared, and only a pending job can list one.

Index bytes could count towards `max_map_bytes_per_user`. But a restore from the trash checks that quota, so an index could then block one. They have an equal allowance of their own.

## Not built yet

- **Following imports and upgrades.** Set `is_wanted` and `is_due` in `ending_of_import`, and in `EarlierRecords` for older maps. The keeper does the rest.
  Many tests count jobs, objects or reads, so this needs a run of the whole suite. A bucket whose policy is still that of 0.4.0 also refuses the workers' writes to `indexes/`.
  The keeper should then wait for a pause in the imports, or a series of 40 years would get 39 histories.
- **Giving way.** The job's orders have `gives_way`, but no worker reads it. So small queries pass its tasks, as they pass any job's, and large queries and jobs do not.
- **`--region-set`.** No builder makes tables of regions yet. The job must place the set on each grid and keep it alive, as a census does.
- **Computing a share of live answers again** at idle times.
- **The simulator** submits no index job. Its judge takes every job for a client's, and every write of a map's record for a naming.
