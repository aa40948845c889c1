# Cheaper folds, and the price of a page

On 32 cores an import had become up to five times slower than with graphs, and some jobs on cities were slower than from the GeoTIFF.
We blamed uneven ends, but the profiles showed mostly page faults and cache misses.
A city's fold now takes half the time and 40% of the memory, in the same format, and a job touches only the memory that it needs.

[The timings of the release](release-timings.md) have the outcome. Figures here are from a busy machine unless they say "idle".

## Building

A pack of Rhode Island has 520,000 nodes and 1.5 million links. Its pockets give 3.8 million records about hubs, of which thinning keeps
1.1 million, and 740,000 closed patches under 45,000 conditions. No step took over a fifth of the time, but most of the hot instructions were loads.

| Change | Why | Gain |
|---|---|---|
| Records are appended to flat lists, and sorted by condition when they are needed | A vector for each condition cost three cache misses for a record | With the next three: 2,470 to 1,410 ms, and 266 to 125 MB |
| True sizes are stored only in degrees, and an arc carries its own faces | A row has 16 bytes in place of 32, and an arc 8 in place of 20 | |
| Repeated links are left as they are | They add up anyway. Removing them took a sort and a copy | It costs 1% more hubs |
| A pocket's arcs are read once; the cells, labels and graph are freed as soon as they are used | | |
| Nodes are folded in a wave down the pack | One sweep for each degree missed the cache at every node, even with prefetching | That step takes 45% of the time, for 0.3% more hubs |
| Records are gathered in a loop of their own before they are thinned | Their misses then overlap | With the wave: 1,240 ms and 112 MB |

Farmland went from 81 to 43 MB. The order of the records changed, and so did the pinned checksum, but old folds are still read.

Thinning in smaller rounds, which fit the cache, gained no time and made the file 2% larger. We did not build a pack in bands, with hubs along the
seams: by our estimate it would have saved another 30 MB, but every later job would have paid for the seams.

## A second try, which failed

We wanted building twice as fast again, and smaller folds. **Neither came about.** These are one pack each of the synthetic country, Ecuador and Rhode Island, on a machine with a load of over 100, so times vary by a fifth.

| Pockets | Building, ms | The fold, MB | A habitat job from it, ms |
|---|--:|--:|--:|
| **As they are: 64 nodes of 6 classes** | 158, 90, 742 | 4.4, 1.9, 21.3 | 0.38, 0.10, 4.1 |
| 5 classes | 155, 85, 634 | 4.1, 1.9, 19.8 | 0.41, 0.10, 5.1 |
| 4 classes | 179, 119, 558 | 3.8, 1.8, 18.3 | 0.75, 0.17, 5.5 |
| 3 classes | 139, 120, 540 | 3.8, 2.0, 17.8 | 0.80, 0.34, 9.5 |
| 8 nodes | 211, 104, 993 | 4.2, 1.9, 21.4 | 0.64, 0.17, 8.0 |

The profile is flat. In the country, finding links takes 12%, and no other function over 8%. In the city, thinning takes a fifth.
Compiling all steps as one file, or for AVX2, gained nothing that we could measure. [Prefetching, with each row in one cache line](rivals/prefetching-folds.patch), against 4d01c3b1, gained 3, 1 and 7% in the medians of seven turns.
Smaller rounds of thinning, and a smaller table of recent links, stayed within the noise too.

True areas and lengths are 27 to 40% of a fold's bytes, although they are stored as differences. Storing a patch's mean row in their place might save half of that. We did not build it.

What did shrink is the number of builds ([small caches](small-caches.md)).

## The heap of an import

Threads take turns at a budget of 1.6 GB, but each has a heap of its own and cannot reuse what another has freed. "import: fewer allocations, and rival ways
to treat the heap, for a race" has the rivals.

These are both turns on 32 idle cores. The rows in italics are from a slower machine, on which ecae389 took 3.3 to 3.9 s and 5.4 to 7.2 s.

| Heap | Continent, 3 G cells: wait | Peak GB | Rhode Island, 1 G: wait | Peak GB |
|---|--:|--:|--:|--:|
| ecae389, without a budget | 2.0, 2.6 | 3.2 | 4.1, 4.9 | 7.2 |
| Every large block goes back to the kernel | 5.4, 5.7 | 1.0 | 7.6, 8.2 | 1.5 |
| One heap for all threads | 1.9, 2.2 | 1.2 | 5.5, 5.6 | 1.8 |
| The same, grown once and in huge pages (**kept**) | 1.7, 1.9 | 1.1 | 5.0, 5.1 | 1.9 |
| *A heap for each thread, which keeps what it frees* | 2.3, 2.5 | 1.9 | 6.4, 6.8 | 4.1 |
| *One heap, before the allocations were halved* | 3.9, 4.5 | 1.1 | 7.2, 8.5 | 1.8 |

A heap for each thread is probably still the quickest, but it breaks the limit of 2 GB. One heap has one lock, and threads waited for it 220,000 times in an import. Half of the
allocations were of small groups, columns and blocks, and were easy to avoid. They still wait 110,000 times, so this may not scale far beyond 32 cores.

## Jobs

A job from an index is over in a tenth of a second, so each of 32 threads uses its buffers once or twice. A plain census of Rhode Island spent 70% of its time
in the kernel, which was handing out pages. `perf record -e page-faults` said whose they were.

| Buffer | Was | Now |
|---|---|---|
| The fold's bytes | Room for the whole file, 13 MB | Room for the pages that the job reads, about 4 MB |
| Columns of rows | Twice the rows, and true sizes even in metres | Just the rows |
| Terms, links and first cells | All unpacked at once | 4,096 at a time |
| Packs of cells | Nine were filled before one was reused, and each was copied as it grew | One that lies far away is reused first |
| Decompressed blocks | One for each place of a pack, which is 30 MB of noise | Blocks of noise share one place |

That took the plain census from 776 to 295 MB, a habitat job from 997 to 287, and medians from 1,426 to 416. Huge pages halved the faults that were left.
But on an idle machine they made the short jobs wait 20 to 55% longer, so `run` does not ask for them.

Uneven ends were real too. A census kept every pack whole unless the map had noise, and regions had a rule of their own. There is now one rule
(`exec/local_cuts.cpp`): a pack that a fold answers stays whole and counts for a sixteenth, and everything else is shared out as a file is.

**Noise gains little or nothing.** It has no fold, labeling is most of the work from either source, and a thread has to read and check a whole pack to label a sixteenth of it.
On 32 idle cores, a plain census and core areas of `percolation` waited 0.39 s each from the import, against 0.44 and 0.48 from the file. But white noise of eight classes waited 0.71 and 0.82 s, against 0.64 and 0.68.
A checksum for each block would end that, but needs another stored format.

## Legends of 26 and 44 classes

We found no real map of 44 classes, so we set squares of CORINE, NLCD and WorldCover side by side, each with codes of its own. Every pack then has all 44, which is more
than the 30 that get a bit in a mask. These are core-milliseconds for 268 million mirrored cells on one thread, the median of five turns. Every result equalled the GeoTIFF's.

| Map | Job | Graphs (ecae389) | Folds | GeoTIFF |
|---|---|--:|--:|--:|
| CORINE, 26 classes | Plain | 11.0 | 11.5 | 321 |
| | Five groups of neighbouring codes | 5.7 | 5.9 | 305 |
| | Split in two at random; 4-way, 8-way | 4.4, 4.7 | 4.5, 5.2 | 279, 269 |
| The mosaic, 44 classes | Plain | 38 | 36 | 620 |
| | Five groups | 81 | 38 | 446 |
| | Split in two at random | 75, 77 | 38, 37 | 493, 436 |

The index takes 0.012 and 0.30 bytes a cell, where graphs and chips took 0.095 and 0.64. So a random split gains as much as a thematic one. But no patch of the mosaic touches
the classes of another square, so a true legend of 44 may do worse.
