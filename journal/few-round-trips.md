# A cold place in three round trips

**The problem.** In 0.4.0 the slowest twentieth of the cold places took 9.4 round trips, and under load an untouched place fetched 7 MB in place of 1.2
([where the time goes](where-the-time-goes.md)). Reading the code showed five ways into a chain of reads:

1. A task handed its fetched blocks to itself through the process's memory. A full memory turned them away, and the task then read each pack whole, one after another.
2. A range that failed or was throttled had the same effect, so a struggling bucket was asked for more.
3. A pack of over 4 MiB was not fetched ahead at all, though only a few of its blocks were wanted.
4. A whole pack that the disk refused lay in the memory under the key of its whole. A read of its margin looked under the key of its border, and fetched that again.
5. The first manifest went alone, and the others after it.

## What we chose

A task has its own copy of each block that it fetches or finds in the memory (`src/packed/task_blocks.h`), and holds its maps open. The copies may take a quarter of
`task_memory_bytes`. A task that then passes its limit runs once more without them, so a cold cache cannot fail a query that a warm one answers.
It asks for all its manifests, then all its tables, and then all its blocks and small packs, each in one call of `Store::get_ranges`.

| Question | Choice, and why |
|---|---|
| When does a failed range fail the task? | Only when the task misses one of its blocks. A fold or a remembered summary may answer without the cells, and such a query must outlast an outage. What did arrive is offered to the memory, so the next try usually fetches only the rest. |
| Copies, or shared pointers? | Copies. The task's meter then counts exactly what the task holds. Bytes that one thread allocates and another frees make a meter drift, so no meter counts a round's own bytes, which stop at about 64 MiB. |
| Do tasks share a read that is under way? | No longer, for tables and whole packs, or for the manifests of several maps. To wait for another task's read in the middle of a round would make a chain again. Two tasks that want one cold pack in the same 60 ms now both fetch it. Blocks were never shared so. |
| Is a query still cut into pieces? | Yes. `QueryPlan::pieces_of` gives a circle of 10 km a piece for each one or two years. The pieces leave together while the queue has room, and no two share a map, so neither reads nor rounds grow. But the query waits for the slowest read of all. |

The setting `memory_cache_bytes` came with this, since the benchmark could not make the caches as small as it should.

## Measured

**Under load, the waits for places of up to 10 km fell by half, with a quarter of the cache. A question that comes alone gained nothing, and lost about 0.015 s.**
The slowest 1% still take six times their limit of 0.2 s. Each range below is that of three runs.

| The mix, at 100 a second | Old, caches of 1/7.5 | New, caches of 1/30 | New, with the old one's caches |
|---|--:|--:|--:|
| **Up to 10 km: median** | 0.259 to 0.264 s | 0.120 to 0.125 s | 0.115 to 0.117 s |
| **Up to 10 km: p99 of each run** | 2.68, 2.51, 2.65 s | 1.23, 1.26, 1.27 s | 1.21, 1.26, 1.22 s |
| On untouched ground: median | 0.50 to 0.51 s | 0.13 to 0.14 s | 0.13 s |
| On untouched ground: MB a question | 6.9 to 7.2 | 1.1 to 1.2 | 1.1 |
| On touched ground: median | 0.04 to 0.08 s | 0.11 s | 0.03 to 0.04 s |
| The mean question: reads | 20.5 to 21.0 | 17.6 to 17.9 | 15.4 to 15.9 |
| The mean question: MB | 6.9 to 7.1 | 2.4 to 2.6 | 2.3 to 2.5 |
| The mean question: core-seconds | 0.057 to 0.058 | 0.058 to 0.062 | 0.065 to 0.068 |
| A million questions | $8.83 to $9.03 | $7.68 to $7.82 | $6.87 to $7.07 |
| Circles of 50 km, unanswered | 82 to 85% | 71 to 80% | Not recorded |
| Countries, unanswered in all runs | 25 of 26 | 24 of 26 | 24 of 26 |

| Alone, on untouched ground | Old, caches of 1/7.5 | New, caches of 1/30 |
|---|--:|--:|
| Up to 10 km: median | 0.184 to 0.188 s | 0.201 to 0.203 s |
| Up to 10 km: p99 of 150 | 1.22 to 1.25 s | 1.30 to 1.33 s |
| Reads, in each run | 27.2, 23.9, 26.4 | 27.9, 24.1, 26.1 |
| MB, in each run | 4.6, 2.3, 2.2 | 6.2, 2.8, 3.4 |
| Core-seconds, in each run | 0.062, 0.040, 0.042 | 0.078, 0.053, 0.052 |
| A circle of 50 km: median of three, in each run | 1.8, 2.3, 1.8 s | 1.2, 3.6, 1.7 s |

No place of up to 10 km went unanswered. In the first two columns, 340 and 341 answers were compared with `verify`, and all were equal. The third column's samples passed too.
The new p99 lies where the bucket's slow reads do, at 1 to 2 s, so those are probably what is left. We did not trace that, nor why a lone question became slower and fetches more.

**The method.** The old is 6f83ca79, which reads as 0.4.0 does, and the new is b7e6d4f8. **The figures are for all changes between them together; no step was timed by itself.**
They ran in turns on one otherwise idle machine of 32 cores (AMD EPYC), each on its own imported store, with the seeds 7101, 7102 and 7103:

```sh
bench/atlas.py mix alone --size full --alone 150 --check 20 --land ECUADOR.tif --dir FOLDER --seed SEED
```

The land is ESA WorldCover of Ecuador. The script gives the new program smaller caches, since only that has the new setting: 86 MB on disk and 29 MB in memory for each worker, against 57 and 403.
It also holds the old one's tasks to 64 MiB, to shrink its memory cache. For the third column, each turn of the new program ended with another `mix`, with
`--set memory_cache_bytes=0 --set task_memory_bytes=67108864 --set cache_bytes=57000000`.

A test shows the rounds themselves: three for a task with nothing cached, and two once its maps are open.

## The count of round trips misled us

We expected the slowest twentieth to fall to three round trips. In the runs above it was 8.9 to 10.5, against 9.6 to 10.9 for the old.
Two small runs on four crowded cores (`alone --side 24576 --alone 49 --seed 5`) had given 8.7 and 7.3, and there we printed the calls of the three slowest questions.

- **The count is too high.** It takes any calls of which each began after the last had ended, even from different pieces, and also the lists and deletions of the control nodes. So the 9.4 of 0.4.0 is probably too high as well.
- Two took 0.44 s, in five true rounds. The control node read one manifest and then the other eight, before the workers took their three rounds.
- One took 0.90 s, because a table took 1.65 s. Nothing asked for it again until the whole task was hedged, after 0.69 s. The benchmark did not count that as waiting for a slow read, since the read ended after the answer.
  **So the bucket's own tail matters more than [we had concluded](where-the-time-goes.md).** With 20 reads, one question in five meets a slow one.

## What is left

The shard loader, wanted files, keepers and the disk cache's policy are as they were, and a pack is still fetched whole at its third miss. Their race against a cache that only reads through has not been run.
The tables' round and the number of reads can only fall with histories. A task that reads outside the places that it foresaw, as when it follows a patch for `mesh_cbc`, still reads whole packs in turn.

**Tests.** `ColdQuery` in `tests/unit/analyses/fetch_ahead_test.cpp` counts the rounds with no room in any cache, and compares seeded windows with the plain route.
