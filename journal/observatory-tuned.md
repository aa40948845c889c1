# The observatory after the first tuning

**The headline is missed.** On maps of 2.4 G cells, the whole mix at 200 a second leaves over half of the questions unanswered.
On 240 M cells it holds at 400 a second, where the target is 1,000. A farm alone and small polygons meet their targets, and tiny windows miss theirs.
All 150 answers that were compared with `verify` or `run` were right.

These figures are from before f78afba7, which changed the workers' buffers and how the benchmark stores its farms. [After it](#two-causes-at-24-g-cells), 3% are unanswered. [The baseline](observatory-baseline.md) has those of 0.3.0.

## The method

[The benchmark](../docs/explanation/observatory.md) had 40 maps on a local cluster with the default settings: 3 control nodes, and 8 workers of 4 cores with one cache.
It shared an otherwise idle VM of 32 cores (AMD EPYC) with 6 senders. Each step had `--settle 0 --warm-up 2` and a new seed. The mix always had `mesh_cbc`.

Each cell lists **all three runs, in order**. A run restarted the nodes, which emptied their memory, but kept the cache on disk. So later runs are warmer.
Waits are **only of the questions that were answered**. The others were refused with 429, or, far fewer, outlasted the patience.
The workers' time is for each question sent, whether refused or not. "Large" is states and the country.

## Maps of 2.4 G cells

75ba42f7 took turns with the untuned 8e20cdbb, at `--side 49000`. The targets are a p99 of 0.25 s up to a town, and 3 s for large places.

Making the maps and places took 38 s, and 14 s later all 40 maps were indexed. They were so again 2 s after each restart.
The store had 3.6 GB, and the cache 10 GB. The first run took the cache to 31 GB, and the others to 33 GB.
Each run had a step of 20 s and then one of 40 s, with a patience of 10 s.

| At 200 a second | Unanswered, % | p50, s | p99, s | Workers' ms |
|---|--:|--:|--:|--:|
| Up to a town, the first 20 s | 72, 58, 51 | 1.42, 0.19, 0.13 | 8.6, 6.0, 4.8 | 185, 166, 154 |
| **Up to a town, the next 40 s** | **60, 52, 52** | 0.74, 0.25, 0.18 | **6.1, 5.3, 4.9** | 144, 140, 132 |
| Of those, the new | 60, 53, 52 | 0.81, 0.28, 0.19 | 6.1, 5.3, 4.9 | |
| The repeats | 56, 47, 47 | 0.26, 0.13, 0.13 | 6.0, 4.3, 5.0 | |
| Those with `mesh_cbc` | 69, 55, 49 | 1.02, 0.53, 0.39 | 7.9, 8.8, 6.8 | |
| Large and new, in those 40 s | 62, 52, 50 | 1.69, 0.52, 0.52 | 8.3, 9.4, 9.9 | |
| Large repeats | 71, 46, 43 | 2.78, 0.54, 0.15 | 10.0, 9.3, 8.3 | |
| 8e20cdbb, up to a town | 94, 91, 81 | 0.92, 1.67, 3.01 | 5.0, 5.0, 5.0 | 222, 229, 237 |

The last row is no fair match. It had 5 s of load, a patience of 5 s, and only 8 s to warm, after which 7, 12 and 12 maps were indexed.
Many of its questions ran out of time, and it refused `mesh_cbc` with status 400.

One further step, of 20 s at 100 a second, ended the third run. It refused 0.6% up to a town, with a p50 of 0.045 s and a p99 of 1.6 s, or 2.1 s if the refused count.
New large places had a p99 of 7.0 s. The workers took 180 ms a question, so 200 a second would need 36 cores for them alone.

## Maps of 240 M cells

c61d4b69 ran alone, at `--side 15500`, with all 40 maps indexed and a patience of 5 s for the mix. A run took the steps in the order of these tables.
The VM waited 11, 18 and 72 s of processor time for its host.

| The mix, a second | For | Up to a town: unanswered, % | p50, ms | p99, ms | Large and new: unanswered, % | p99, s | Workers' ms |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 200, after the restart | 8 s | 15, 0, 0 | 386, 11, 13 | 2,618, 128, 96 | 45, 0, 0 | 2.6, 0.5, 0.4 | 171, 60, 62 |
| 200 | 12 s | none | 27, 12, 13 | 333, 179, 100 | 4, 0, 0 | 3.8, 1.3, 0.9 | 98, 53, 50 |
| 400 | 8 s | none | 37, 32, 44 | 285, 222, 465 | none | 4.2, 1.3, 4.5 | 55, 51, 61 |
| 600 | 8 s | 6, 8, 10 | 179, 262, 195 | 1,322, 1,226, 1,378 | 23, 14, 14 | 3.7, 4.1, 3.9 | 45, 39, 39 |
| 1,000 | 8 s | 16, 14, 16 | 156, 106, 144 | 1,148, 1,046, 1,100 | 21, 31, 30 | 4.8, 4.3, 4.7 | 25, 27, 24 |

In the second row, new questions had a p99 of 344, 182 and 100 ms, and repeats of 276, 140 and 104 ms.

| | The three runs, ms | Target |
|---|--:|---|
| A farm in 40 years, p50 of 30 | 11.0, 10.0, 8.5 | 15: met |
| The worst of them | 38, 40, 36 | |
| The same from the command line, p50 | 35, 37, 33 | 50: met |
| A whole map, p50 of 30 | 17, 17, 16 | |
| The control nodes' time for it, above rest | 10.6, 9.9, 17.9 | 15: met twice |
| A lender's 10,000 plots in three years, the worse of two | 457, 453, 420 | |
| 10,000 windows a second for 4 s, all answered: p50 | 88, 76, 172 | |
| Their p99 | 132, 273, 483 | 50: **missed** |
| 4,000 polygons a second for 4 s, all answered: p99 | 13.9, 13.2, 13.9 | The rate: met |

The windows waited longer than in [an earlier measurement](query-path.md#what-it-gives). The two commits did not take turns, so we cannot tell the code from the VM.
The store never grew. The ledger's size moved by -55 to 132 bytes a question, mostly by under 12.

| `--overload`: 400 a second for 3 s, 2,000 for 9 s, and then 200 | The three runs | Target |
|---|--:|---|
| Answered a second at 2,000 | 821, 802, 732 | 90% of the peak, which was about 850 at 1,000 a second: met twice |
| The p99 of refusals, ms | 51, 47, 77 | 100: met |
| Neither answered nor refused in 5 s, of about 18,000 | 24, 22, 37 | |
| The p99 up to a town from 5 s afterwards, ms | 88, 64, 36 | Met |

The target is for a minute of overload, which we did not run.

## Where the workers' time goes

Each column is one flat profile, of 6 s at 199 samples a second. The first was taken in a further step of the second run, which left 55% unanswered.

| Share, % | 2.4 G cells, at 200 a second | 240 M cells, at 1,000 |
|---|--:|--:|
| Our own code | 41 | 48 |
| Of all: `scan_on_target`, `measure_each` | 4.1, 4.5 | 6.5, 2.0 |
| The kernel | 43 | 32 |
| Of all: calls to other cores (`smp_call_function_many_cond`, `__send_ipi_mask`) | 6.9 | 3.5 |
| Of all: `exc_page_fault`, `clear_page_erms` | 2.4, 2.4 | 1.9, 1.7 |
| libc | 12 | 14 |
| zstd | 3 | 2 |

That looks like memory that is given back and faulted in again. Without any of the kernel's share, 200 a second on 2.4 G cells would need about 21 cores of the workers.

**A wrong guess:** we blamed `malloc_trim`, which a worker calls at the end of each thread. A preloaded library made it do nothing, in turns and with the same seeds, for 14 s after a restart.

| c61d4b69 on 2.4 G cells, at 200 a second | Unanswered up to a town, % | Workers' ms |
|---|--:|--:|
| As it is | 74, 67, 69 | 175, 156, 154 |
| Without `malloc_trim` | 84, 77, 76 | 170, 174, 152 |

## `run` against 0.3.0

The idle VM lacked NumPy, so these ran on a machine with a load of about 60. Both versions gave the same results.
`bench/versions.py OLD NEW continent --size 24000x20000 --turns 3 --threads 4` gave these medians, in core-seconds:

| 480 M cells | From the GeoTIFF: 0.3.0 | c61d4b69 | From an import: 0.3.0 | c61d4b69 |
|---|--:|--:|--:|--:|
| The import itself | 3.96 | 3.45 | | |
| A plain census | 0.569 | 0.617 | 0.048 | 0.061 |
| A habitat | 0.520 | 0.503 | 0.038 | 0.041 |
| Districts | 1.13 | 1.05 | 0.757 | 0.762 |

The noise is about a fifth: a minute before, with a slightly older build, the plain row read 0.715, 0.698, 0.058 and 0.063.
The plain census of an import was slower both times, and its peak rose from 32 MB to 39.

For many small regions, real maps were mirrored to 8,192 cells a side and imported. `run --threads 2 --format json` had a reclass into two classes, and the plots of `bench/regions.py`.
All digests were equal. The target is a third of 0.3.0's core-seconds, and **this path gains nothing.** We did not time `--region-table`.

| Core-seconds, in turns | Land | 0.3.0 | c61d4b69 | The pair a minute before, medians |
|---|---|--:|--:|--:|
| 100,000 plots | WorldCover of Ecuador | 3.02, 2.71, 2.77 | 3.27, 3.53, 3.28 | 3.39, 3.57 |
| | NLCD of Rhode Island | 3.28, 2.96, 3.79 | 3.07, 3.55, 3.85 | 3.49, 3.81 |
| A grid of 1 km | Ecuador | 0.29, 0.34, 0.32 | 0.26, 0.30, 0.34 | 0.29, 0.36 |
| | Rhode Island | 1.57, 1.26, 1.42 | 1.52, 1.52, 1.72 | 1.48, 1.65 |

[Projecting each polygon by itself](placing.md#what-each-gains-and-costs) may explain what the plots lost.

## What this does not show

- **A steady state.** No run had two minutes of the mix, and the figures on 2.4 G cells were still improving. Steps of 4 to 12 s can hide a growing queue.
- **The farm from Python,** since the VM lacked pandas.
- **Remembered summaries on an idle machine.** The figures of [the pyramid](pyramid.md#measured), [part folds](part-folds.md#measured) and [landmarks](landmarks.md#measured) were not taken again.

## Two causes at 2.4 G cells

These are single runs of the whole mix on 32 cores, at 300 questions a second on 20 years, which is 3,200 map-years a second. Each restarted the nodes, so memory was cold and the disk's cache was not.

| Change, on top of those above it unless it was dropped | Unanswered, up to a town | Worker ms a question | Threads retired by one worker |
|---|--:|--:|--:|
| None | 69 to 76% | 88 to 91 | 658 in 10 s |
| Lists reserve 128 KiB in place of 1 MiB, and a quarter ahead | 59% | 82 | 263 in 17 s |
| Dropped: threads may keep half of the budget, not a quarter | 47% | 53 | 12 in 32 s |
| Chips are labeled in bands of 2 M cells, and the farms are stored with `regions add` | none, with a p99 of 0.21 s | 64 | 296 in 32 s |

**Workers retire their threads.** A thread keeps 20 to 70 MB of buffers, and a worker of four cores has up to 24 threads. Together they pass [the limit on such buffers](bugs/README.md#memory-and-other-limits-of-a-node) (J73),
so each task ends its thread, and the next faults the same memory in again. A higher limit stops that, but would loosen the bound on a worker's memory.
Lists went back to doubling, since a quarter ahead lowered what a task needs, and a test of the limits is set by that. So this cause is only halved.

**The control nodes parsed the farms again and again.** The benchmark sent them as five sets of GeoJSON, which do not fit the 256 MB that a node keeps. With half of the cores idle, half of the questions were still refused.
`regions add` stores a large set in pages, and the benchmark now uses it. Whoever sends such sets as GeoJSON still meets this.

On all 40 years at 200 a second, with 15 s of load and then 30 s, the target is still missed:

| Run | Unanswered, up to a town | Their p50 and p99, s | p99 of those without `mesh_cbc` | Worker ms a question |
|---|--:|--:|--:|--:|
| 1, while chips were built | 11% | 0.24, 3.0 | 2.6 | 150 |
| 2 | 7% | 0.15, 2.4 | 2.2 | 150 |
| 3 | 3% | 0.11, 1.2 | 0.98 | 139 |
| 4 | 3% | 0.08, 1.0 | 0.48 | 137 |
| 5 | 3% | 0.10, 1.2 | 0.87 | 131 |
| 6, with [fewer trims](rivals/fewer-trims.patch) against ad6b1150 | 2% | 0.04, 2.2 | 0.33 | 143 |
| 7, with `--no-mesh`, and a linter beside it at first | 6% | 0.29, 2.3 | 2.3 | 151 |

Only run 7 checked answers: all 16 were right. In runs 3 to 5, over half of the questions with `mesh_cbc` went unanswered, since the first for each map and reclass waits with the states and the country.
In run 4, 30% of all processor time was still the kernel's, and the machine started 218 threads a second. Run 6 is too little evidence to give up a trim for.

What to try next: buffers that belong to a core and not to a thread; a queue of their own for landmarks; and runs long enough to warm the memory.
