# The observatory on real machines

## What only more machines can answer

One machine of 32 cores holds [a tenth of the observatory](observatory-tuned.md), with one cache that all workers share, and with senders, control nodes and workers on the same cores.
It cannot say:

1. What 64 cores do for 40 maps of 24 G cells, where a whole map costs ten times as much and a town is seen a tenth as often.
2. What happens when each worker has a cache of its own, which is too small for its share of the indexes.
3. How long empty caches, lost workers and a new collection take when the cells cross a network from a real S3 server.

The smallest cluster for that has 104 cores: 8 workers of 8, 3 control nodes of 4, one machine of 8 that sends and checks, and 5 of 4 for Ceph, whose disks must hold 81 maps.

## The method

The VMs (AMD EPYC) reached each other through tunnels, with round trips of 1 to 2 ms, and Ceph with 20 ms. Some lost up to 2.5 of their 8 cores to their host. Each worker had a cache of 22 GB.
[The benchmark](../docs/explanation/observatory.md) had a patience of 10 s and a new seed each time. Unless a row says otherwise, it ran once, for 90 s at 200 questions a second, and 2,200 of its answers were equal to `verify`.
Some dozens of larger ones were equal to `run`. **No answer was wrong.** Versions did not take turns, and the VMs changed between some rows.

## Following the bottleneck

| Program | Maps | Unanswered, up to a town | Their p99, s | What stood in the way |
|---|--:|--:|--:|---|
| 4d01c3b1 | 40 | 47% | 8.7 | Caches thrashed, and 845 of 848 questions with `mesh_cbc` got no answer |
| The same at 400 a second, without `mesh_cbc`; unchecked | 12 | 24% | 7.9 | Each worker's event loop, with half of the cores idle |
| The same for 40 s, with only places up to a town; unchecked | 12 | none | 0.14 | Nothing: each worker used about one core |
| de972339 | 40 | 35% | 7.5 | Two workers had no room for their first copies. A new bug gave 202 questions status 500 |
| 5ff51074 at 300 a second, four runs of 25 to 100 s; unchecked | 20 | 0 to 2.7% | 0.30 to 2.6 | `malloc_trim` |
| The same with `malloc_trim` preloaded to do nothing, twice; unchecked | 20 | none | 0.105, 0.103 | |
| a53effcc, with that library: the first 90 s, and the next | 40 | none | 0.31, 0.175 | |
| The same at 1,000 a second, for 40 s | 40 | 8% | 1.4 | The control nodes, each passing on 100 MB a second |
| a657e454, with nothing preloaded, after 60 s of load | 40 | 2 of 17,071 | 0.23 | |
| The same after a pause, for 60 s | 40 | 1.3% | 2.4 | `malloc_trim` again |

None of these causes had shown on one machine.

### The event loop

A lead tried to place every waiting leaf at each review, and again whenever any worker answered. With some thousands of waiting leaves, that filled the loop's thread: `least_loaded`, `wish_for` and `on_offer` led its profile.
The worker also listed all its computing jobs at every message. On a map of 2.4 G cells there are too few leaves for either to matter.

Now a leaf stands in line at its homes, and a worker with room calls only the first. A lender's few plots had also taken a task for each leaf of the whole country, so a lead now answers parts without polygons itself.
Together, these took the thread from 100% to between 17 and 38%. We did not time them apart.

### Caches

The country has a belt of cities, where a pack and its fold take 27 MB against the usual 4. One shard of equal area took 16 GB in 40 years. [First copies are now placed by bytes](small-caches.md), and all 40 maps were indexed within two minutes of empty caches.

### Leaves without their index

With all of 20 maps indexed, each worker still fetched 20 to 70 MB a second. A large query's leaf spilled after 1.5 s, or got a backup for being slower than its siblings, and the other worker labeled its cells.
Siblings say nothing where some are remembered and some are sea. Such a leaf now waits up to 5 s for a home that shows life.
Retries for a state under its own legend fell from 14 to under 2, and for the country from 92 to 1. Other changes came at the same time.

### `malloc_trim`, twice

At 40% load, a window of 9 x 9 cells took over 0.1 s in a tenth of the tries. Few threads waited for a core. But a look at what they were blocked on showed two threads of each worker, on average, at the locks of glibc's heaps.
Each thread that ended trimmed all heaps. With that switched off and nothing else changed, the p99 was 0.10 s straight after a restart.
On one machine, [the same experiment had shown nothing](observatory-tuned.md#where-the-workers-time-goes), since other limits came first. [Busy workers no longer trim](busy-heaps.md).

That left idle ones. After a pause, a few questions started about 200 threads, which ended together and each trimmed a heap of 6 GB. One worker spent 30 s in `madvise`, and answered nothing meanwhile.
Threads that end together now share their trims. In a small program with 200 such threads, three turns took 74, 30 and 25 core-seconds before, and 0.3, 0.2 and 0.2 after.

### Wrong guesses

- That small questions waited for cores behind large ones. Lowering the large ones' priority was planned and dropped, since the threads' waits for a core were short.
- That `task_memory_bytes` had brought the gain of the first run without trims. The second had the default, and the same p99.

## Every row

These had `task_memory_bytes` at 1.25 GiB, as [the settings](../docs/operations/settings.md) advise for 4 GB a core. They are of 8b349c76, unless marked † for a657e454 or ‡ for a53effcc. Each ran once.
Questions that went one at a time had one answer checked.

| | Goal | Measured | |
|---|--:|---|---|
| Up to a town, at 200 a second | p99 0.25 s | 0.175 s, with none unanswered. In the first 90 s after the import, 0.35 s | Met once warm |
| The same at 1,000, for 40 s | p99 1 s | 3.8% unanswered, and 2.3 s for the rest. In the last 10 s, 0.36 s | **Missed** |
| A state or the country, at 200 | p99 3 s | 1.7% unanswered, and 8.2 and 7.6 s. In the first 90 s, 39% unanswered | **Missed** |
| A farm in 40 years on empty caches ‡ | 1 s | 0.22 s in the median of 20, and 0.45 at worst | Met |
| A control node is killed, and back 20 s later | p99 2 s | 0.25 and 0.41 s | Met |
| The store has round trips of 100 to 200 ms and loses 1% of its packets, for 20 s | p99 2 s | 0.55 s. Before [picks read only their own bytes](far-picks.md), about 5 s ‡ | Met |
| Half of the workers are killed in the peak, with 81 maps | p99 2 s | 40% unanswered in the first 20 s and 18% in the next, with 9.8 s | **Missed** |
| A lender's 10,000 plots in three years † | 2 s | 0.66 s in the median of three | Met |
| Every farm in every year, under the mix † | 10 min | 303 s, for 984 M rows, which we did not check. The p99 of each 30 s was 0.20 to 0.27 s, but 2.1 in the first | Met, but the first row wavered |
| 41 new maps, under the mix | 15 min | 261 s. The p99 of each 20 s was 0.14 to 0.27 s. Workers synthesized them, so no source was read | Met, likewise |
| The country after a road † | 0.3 s | 0.11 s in the median of 10 | Met |
| 2,000 candidates † | 5 s | 4.8 and 5.2 s | Met once of two |
| Steady load | For ever | The ledger moved by -25 to 0 bytes a question. The longest run took 7 minutes | Not shown |

The dead node, the slow store, the import and the lost workers followed each other in one run of 400 s. Its first 20 s had no fault, and a p99 of 0.30 s. So the first row has little room.

## What is left

- **States.** A state lies on two to four workers, with one copy, and under an own legend costs 8 core-seconds. Over half of all cores were idle meanwhile.
- **1,000 a second.** [Compressed answers](compressed-answers.md) took the control nodes' traffic to under a half. Refusals fell from 8% to 3.8%, but the p99 rose from 1.4 s to 2.3, on other VMs.
  Workers fetched 30 to 120 MB a second, probably for leaves that had spilled.
- **Half of the workers.** Four caches hold 88 GB, and the cells and folds take about 110. Half of all places are cold at once, since there is no room for second copies.
