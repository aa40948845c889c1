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

**The old and the new have not been timed in turns, so no gain in waits or bytes is claimed, for the whole or for any step.** A test shows only the rounds: three for a task with nothing cached, and two once its maps are open.

The new code alone ran twice with `bench/atlas.py alone --side 24576 --alone 49 --seed 5` on WorldCover, with caches of a thirtieth, on four crowded cores.
The median was 0.22 and 0.21 s, and the slowest 0.51 and 0.90 s, with 19 reads and 1.3 to 1.4 MB a question. The nine answers that were compared with `verify` were equal.

To time it, run `bench/atlas.py mix alone --size full` on d991ac34 and on 48fe6d59. The script gives the second smaller caches, since only that has the new setting.
For equal ones, add `--set memory_cache_bytes=0 --set task_memory_bytes=67108864` and the first one's `cache_bytes`.

## The count of round trips misled us

We expected the slowest twentieth to fall to three round trips. In those two runs it stayed at 8.7 and 7.3. So we printed the calls of the three slowest questions.

- **The count is too high.** It takes any calls of which each began after the last had ended, even from different pieces, and also the lists and deletions of the control nodes. So the 9.4 of 0.4.0 is probably too high as well.
- Two took 0.44 s, in five true rounds. The control node read one manifest and then the other eight, before the workers took their three rounds.
- One took 0.90 s, because a table took 1.65 s. Nothing asked for it again until the whole task was hedged, after 0.69 s. The benchmark did not count that as waiting for a slow read, since the read ended after the answer.
  **So the bucket's own tail matters more than [we had concluded](where-the-time-goes.md).** With 20 reads, one question in five meets a slow one.

## What is left

The shard loader, wanted files, keepers and the disk cache's policy are as they were, and a pack is still fetched whole at its third miss. Their race against a cache that only reads through has not been run.
The tables' round and the number of reads can only fall with histories. A task that reads outside the places that it foresaw, as when it follows a patch for `mesh_cbc`, still reads whole packs in turn.

**Tests.** `ColdQuery` in `tests/unit/analyses/fetch_ahead_test.cpp` counts the rounds with no room in any cache, and compares seeded windows with the plain route.
