# A ledger in the store, and why etcd stays

The ledger has two authorities: etcd orders the changes, and the store's [marks](old-disks.md) keep old disks from undoing them. About 40 of this journal's bugs lie where the two meet.
So we asked whether the store alone could hold the ledger. It can, but it commits no faster than [a shorter proof](two-step-proof.md), and it keeps fewer promises.
[The model, the prototype and their output](rivals/log-in-the-store.patch) are kept.

## A conditional put cannot be relied on

The obvious log writes entry N with `If-None-Match: *`, so that one writer wins. Eight processes raced for one key, again and again:

| Store | Races with several winners |
|---|--:|
| ext4, by `link()` | 0 of 2,000 |
| Ceph 16.2.15; 18.2.7 | 0 of 1,470; 0 of 1,281 |
| The same with versioning, which our manual allows | 423 of 423; 663 of 663 |
| MinIO of January 2025; of February 2024 | 0 of 3,165; 1,431 of 1,431 |
| SeaweedFS 4.09, which passes a probe by one client | 2,806 of 3,030 |

None of those that failed gave an error. A weaker step held on all of them: each writer puts a key of its own, and then looks for the others'. In 31,393 races no two writers missed each other.
The proof rests on that step alone.

## A log that needs only that step

One leader writes batches under `TERM/INDEX`, and no name ever gets two contents. A batch is committed once a majority, each in its own store, has found it and no object `TERM/closed`.
A successor writes `closed` first and reads the log second, so one of the two sees the other. Each node also keeps on its disk the last position that it knows to be committed, to notice a store that has gone back.

A model with late, lost and repeated calls, partitions and lost disks ran 30,000 seeds in each of six worlds. It found three holes in the first design, and all 16 planted bugs.
After the fixes, only a store that was put back broke it, in 4 seeds.

The prototype was three Python processes without TLS. Its bucket was Ceph behind a relay that added 20 ms. These are medians of one run each, on six cores of a busy machine.

| | Folder | Bucket |
|---|--:|--:|
| 0.3.0 acknowledges a job, with its API | 37 ms | 288 ms |
| The calls of a two-step proof, on a real etcd | 7.8 ms | 59 ms |
| The log commits | 8.6 ms | 59 ms |
| The log with 1,000 writers | 9,100 a second | 6,500 a second |

## Why it lost

- **A full bucket freezes it.** Ceph over its quota refuses even an empty object, so no delete could be committed. Ballast did not help, as two gateways overshot a quota of 16 MiB to 27.
- While the store is away, no job could fail at its deadline, and no cancel or revocation would take effect.
- A stale 404 splits its history, as in 5 of 2,500 runs of the model. With etcd, the changes still have one order.
- If the store goes back, one empty disk and one lagging node make the loss silent.
- It still needs a majority of control nodes with disks, to tell the store from a copy.
- Of the six known ways to lose data then, it ended one. The others concerned maps and results.

It would have saved about 2,000 lines of source, and its throughput is far higher. But [queries](queries.md) now carry the load that needed that.
SlateDB needs conditional puts, and another database would again be a second authority beside the store.
