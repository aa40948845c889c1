# Deleting needs proof

In 0.1 the collector removed whatever the ledger did not mention, and a node used whatever was at the store's path.
Now data goes only when a record says that it is dead and two control nodes agree, and until then it can be restored.
The store names its cluster, and a map gets its name only after its objects have been seen there.

## The problem

Three ways to lose confirmed data were found in 0.1, with every test green:

- One flipped bit in one node's etcd database turned `live/maps/zebra` into `live/mapr/zebra`. That node's collector saw
  no name for the map, and removed it.
- A worker that started on an empty mount point wrote its packs to its own disk. The import was confirmed, and the good
  version that it replaced was collected.
- A second cluster on the same store removed the first one's uploads, because its ledger did not mention them.

All three take absence as evidence. Writing the tests found a fourth. After a restore from a backup, an import that was
pending at the backup runs again. If it then fails or is cancelled, the collector removes the map that its first run made.

## Why the checks missed it

The faults that we injected made parts *fail*: a store that is down, a node that is dead, a disk that is empty. None
made a part *answer wrongly*. The simulator had one perfect ledger and one store that every node shared, so "nothing
live is collected" could only fail through a race. The harness damaged maps, caches and results, but never a ledger's
database, and all its nodes shared one mount. One unit test even relied on the flaw: its bait was an upload with no record.

What changed:

- The simulator gives nodes an empty mount point, another cluster's store or a copy of their own, and lets one control
  node read records that are missing or have a flipped bit in the key or the value. Clients delete and restore maps.
  Its check that garbage goes now waits until two control nodes work, since one alone must not remove anything.
- The harness has four faults of mounts, and a check that no wrong store is changed.
- Tests on a real cluster cover the flipped bit, the copied store, the second cluster and the restore. Those four fail on
  the program as it was before.

The first seeds with a damaged ledger found another bug. A pending job under a flipped key made the scheduler claim it
in an endless loop, until memory ran out. Records that know their own name are now held to their key.

With the fixes, 30,000 seeds broke no promise, and had about 3,200 of each new fault. With a protection taken out:

| Planted | Seeds that caught it |
|---|---|
| A map is collected because its record is absent | 3 of 1,000 |
| A node accepts any cluster's identity | 17 of 1,000 |
| A job is done before its objects are seen | 14 of 1,000 |
| One node's word is enough | 0 of 1,000, and 3 of 20,000 |

The last is too rare for `./dev plant`, so a unit test guards it. The others are among the planted bugs.

## The choices

These were weighed and not built, so they have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| How to undo a deletion | A tombstone with a due time, written with the deletion. Restoring is one transaction. | Moving the folder to a trash prefix: in S3 that copies every byte, and pending jobs still read the old place. |
| How a second node agrees | Each node keeps one record of the folders that it found dead, and removes those that another has listed too. | A vote for each folder in the ledger: three more writes for every expired result. A marker in the folder: a full store could never be emptied. |
| Who writes the identity | `cluster up`, `cluster init` or `store claim`. | The first control node to start: a replacement node on an empty mount point looks exactly like a new cluster. |
| A copy of the store | A listing before the job turns done. The job is computed up to three times, and then fails. | Binding the identity to the store's path: it misses a copy mounted at the same path, and refuses legitimate moves. |
| A restored ledger | The restore lists the maps and regions in the store, and these go only if a user deletes them. | Keeping every failed import that has a manifest: it would keep the garbage of ordinary cancellations too. |

A checksummed tombstone alone seemed enough at first. It is not: a deleted map may still be read by pending jobs, and
"no job uses it" is again an absence in one node's view. The three seeds in the last row above each removed a folder in use.

## What it costs, and what is left

Garbage stays for one more round of the collector, and every control node now makes the rounds, each at a third of the
pace. An import, or a job with stored parts, ends with one listing. Deleted maps take their space for a week.

- A node could not tell a copy of its store from the store. [Now it can](bugs/store/h1-copy-of-the-store.md).
- A write that was under way as a folder was covered could land on the cover. [Now it cannot](bugs/store/g22-write-on-a-cover.md).
- A store of 0.1 is recognised by its `ledger/CLUSTER/` folder. A control node of 0.1 that ran on an empty mount point may
  have left one there, so clear such mount points before upgrading.
- An object that is written more than 15 minutes after its upload was closed and collected has no record, and stays.

The commit is "control, store: delete only on proof, keep a trash, and give each store an identity".
