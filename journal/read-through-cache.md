# One cache of ranges

**The problem.** A worker's disk held only whole files: packs, and the indexes that it built. The blocks that a query fetched lay only in memory, and stored tables and histories were not cached at all.
Each warm query that used one paid its round trips again, and would have stopped with the bucket.

**What we chose.** `read_through` looks in memory, then on disk, and asks the store for the rest in one round. The blocks of cells, the packs' tables, stored tables and histories all use it. Cached bytes pass the reader's own checksum again.
A store that is a folder has no such cache, since the kernel keeps its pages.

| Question | Choice, and why |
|---|---|
| A file for each range? | No. 64 GB of blocks would be millions of files, and the cache of files counts and sorts all of its own to evict one. Ranges are appended to up to 64 segments, and the oldest is dropped whole. |
| What keeps a scan from flushing it? | A full log takes a range only at its second miss. A range that is read from the oldest quarter is appended again, if that drops nothing. At first it might, and reading the log in its order then left 4 hits of 40. The memory has [its own rule](one-cache.md). |
| Do ranges outlast a restart? | No. The segments have no names, so nothing has to be recovered, and a purged map cannot wait in a stopped worker's disk. A restart costs one round trip for each busy place. |
| How much room? | Up to half of `cache_bytes`, borrowed segment by segment from the end of [the wanted files](wanted-files.md). The index is held to 2^19 ranges, or 40 MB. |
| A cache that workers share? | Memory only, since each process would count only its own segments. |

## The race against loading ahead

`bench/atlas.py mix --side 73728 --rate 40 --seconds 25 --seed 11`, without histories, on 12 cores of a machine whose load was about 100. Each row is one run of the same questions, with caches of a thirtieth of the cells.
Counts are steady under such load, and waits are not.

| | Touched ground: reads; MB | All questions: reads; MB; core-s | p50; p99, s |
|---|--:|--:|--:|
| Blocks only in memory (load 155) | 12.2; 1.11 | 19.9; 4.2; 0.094 | 0.220; 0.678 |
| **With ranges on disk** | 10.5; 0.87 | 18.8; 4.1; 0.097 | 0.164; 0.426 |
| That, and the shard loader loads nothing | 10.6; 0.90 | 18.9; 4.2; 0.090 | 0.147; 0.380 |
| That, and no pack is fetched at its third miss | 10.5; 0.89 | 19.0; 4.2; 0.091 | 0.148; 0.381 |

The disk saves a seventh of the reads on touched ground. **Loading ahead gains the atlas nothing, and costs it at most 7% of its core-seconds,** since such small caches are full within seconds and the loader then rests.

**The loader, the wanted files and the keepers stay.** They are still the only way in which a worker gets the folds of packs, without which a large window or a region that has no table costs
ten times the core-seconds or more ([shards](shards.md)). They can go once queries read folds from the store. We did not race them on a warm cluster, in the observatory, or on a folder.
