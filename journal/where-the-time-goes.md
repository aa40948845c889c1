# Where the time goes

In 0.4.0 a place of up to 10 km waits 2.6 s at the 99th percentile, at 100 questions a second from a cold bucket. The limit is 0.2 s.
Its workers wait three quarters of the time, for reads that follow one another. So the atlas needs fewer round trips, and not faster labeling.
The continent's census is the opposite: its workers compute, for 8 to 10 times the limit, and the control nodes add two fifths of a lone job's wait.

All figures are for the sources of 66371d16, on one otherwise idle machine of 32 cores (AMD EPYC, 2.45 GHz). Every node was its own
process, and no network lay between them. **That is not the full size**, which has 800 workers for the continent and 2 TB for the atlas.
The mix ran three times, and everything else once. [A cold place in three round trips](few-round-trips.md) times the atlas again, in turns with the newer reads.

## The atlas

[The benchmark](../docs/explanation/atlas.md) ran with `--size full`: nine years of 21.7 G cells, mirrored from ESA WorldCover of Ecuador, which take 13.7 GB.
Four workers had six cores each. **Their caches held 1/7.5 of the cells, and not a thirtieth**, because the memory cache of 0.4.0 cannot be
made that small. That flatters it. Of the 653 answers that were compared with `verify` or `run`, all were equal.

| | Typical | Slowest 1% | Limit: typical; slowest 1% | Reads | MB | Core-s |
|---|--:|--:|--:|--:|--:|--:|
| **Up to 10 km, at 100 a second** | 0.23 to 0.24 s | **2.49, 2.62 and 2.65 s** | 0.06; 0.2 s | | | |
| Of those, on untouched ground | 0.46 to 0.47 s | 2.61 to 2.73 s | 0.06; 0.2 s | | 6.7 to 7.2 | 0.021 to 0.026 |
| On touched ground | 0.04 to 0.06 s | 2.12 to 2.37 s | | | 2.7 | 0.021 to 0.025 |
| Circles of 50 km, in that mix | 82 to 93% unanswered | | 0.13 s | | | |
| Countries, in that mix | 22 of 25 unanswered | | 0.12 s | | | |
| The mean question of the mix | | | | 20 to 21 | 6.6 to 7.2 | 0.054 to 0.064 |
| **Up to 10 km, untouched and alone**, 300 times | 0.18 s | **1.12 s** | 0.06; 0.2 s | 23 | 1.2 | 0.037 |
| A plot | 0.17 s | 0.39 s | | 15 | 0.2 | 0.017 |
| A circle of 1 to 10 km | 0.19 s | 1.14 s | | 28 | 2.0 | 0.052 |
| A circle of 50 km, alone, 6 times | 2.2 s | 2.5 s | 0.13 s | 250 | 122 | 2.8 |
| A stored country in nine years, a new legend, empty caches | 7.5 s | | 0.12 s | 1,432 | 1,255 | 24 |
| The same under a second legend | 8.9 s | | 0.12 s | 1,336 | 931 | 18 |
| The whole map in nine years | Given up after 60 s | | 0.12 s | | | |

No place of up to 10 km went unanswered. No answer came from a table, since 0.4.0 has none. A million questions of the mix cost $8.40 to $8.90,
of which reads are over nine tenths. **No rate had a p99 under 1 s:** it was 1.74, 1.50, 1.14 and 1.11 s at 40, 20, 10 and 5 a second, in short runs of 616 to 66 questions.

**How the limits are counted.** A cold place needs one round of reads, which takes 0.06 s in the median and at most 0.1 s. One read in a hundred is slow,
and can be asked again after 0.1 s, so the slowest 1% need 0.2 s. The mean place has 3.5 M cells in all its years, which are 0.24 MB.
The floor of labeling (`bench/kinds_rows.py`) is 10 cycles a run and 25 a patch, or 0.42 ns a cell of this land. That makes 1.5 ms, and 14 ms for the largest place.
A circle of 50 km is 58 MB in one round of reads, and 0.35 core-seconds on 24 cores. A country or a map needs two rounds, to find its table and to read it.

**What the workers did** in the first run of the mix, by `perf`:

| Computing | Sending | Disk | Waiting | Reads open at the bucket | Core-seconds of each worker |
|--:|--:|--:|--:|--:|--:|
| 23.0% | 1.1% | 0.3% | 75.6% | 162, for 710 MB a second | 56, 55, 60, 58 |

They waited for the bucket. The control nodes took 2 cores, and the bucket 0.9. An open loop has no phases that end, so the table of waits stands in for them.

**Why the last were last.** Alone, a question had a read open for 96% of its wait or more. The quicker half took 2.7 round trips, and the slowest 5% took 9.4.
Only one of those 15 waited for a read of over a second. So we took the tail for **chains of ordinary reads**, and not for the bucket's own tail, which we had expected.
**That count of round trips is inflated**: it joins calls of different pieces, and the control nodes' own. The count of slow reads misses those that end after the answer.
[A cold place in three round trips](few-round-trips.md) explains both.
Under load an untouched place fetched 7 MB in place of 1.2, and an untouched plot 3.9 MB in place of 0.2. Touched ground had nearly the same p99 as untouched,
so the slow ones seem to stand behind other questions' reads. We did not trace that queue. The load was even over the workers.

## The continent

`bench/continent_phases.py` had the brief's whole map of 120 G cells, but 28 workers of one core, and a bucket of 20 to 50 ms. Each census was a durable job
with a new reclass that kept six to ten classes. A worker counts as finished once it has used 98% of its processor time in the phase.
The shares are of 28 cores, until 90% of the workers had finished.

| Phase | Wait | Limit | Workers finished: half; 90%; last | Computing | Sending | Disk | Waiting |
|---|--:|--:|--:|--:|--:|--:|--:|
| Drawing and importing the map | 29.2 s | 1.3 s | 25.8; 26.7; 27.0 s | 55% | 0.8% | 2.1% | 42% |
| Building the indexes | About 70 s | | Not measured | | | | |
| **A census, warm** | 0.68 s | 0.07 s | 0.30; 0.39; 0.41 s | 60% | 0.7% | 8.6% | 30% |
| **250 at once** | 62 s | 7 s | 55.4; 59.8; 60.8 s | 86% | 0.7% | 9.4% | 4% |
| A census from the cells | 9.4 s | 1.3 s | 7.4; 8.6; 8.8 s | 72% | 0.2% | 1.0% | 27% |

Twenty warm censuses without `perf` took 0.54 s in the median and 0.67 s at worst. Of the 250, half had their result after 43 s, and 90% after 55 s.
The census from the cells equalled the warm one to the bit.

**How the limits are counted.** We take the land for 84 G cells of typical grain, with 0.65 G patches. One pass over its runs is 35 core-seconds at the floor above,
which is also the least for an import. A census from an index has a floor of 3 cycles a patch, or 0.8 core-seconds, and then writes its result in one call.
It took 7.6 core-seconds alone, and 6.4 in the burst. A stored table would remove that work, and leave only the calls.

| Phase | What they waited for | Why the last were last |
|---|---|---|
| Import | Probably the bucket: 24 calls were open at a time, for 28 workers. | Hardly any tail. The last had 5% more work than the median. The job ended 2.2 s after it. |
| A warm census | Each other, since the median worker had work for two thirds of the time. | **More work**: 0.39 core-seconds against 0.26. The job ended 0.28 s after it, and the control nodes spent 1.0 core-seconds. |
| 250 at once | Cores: 16 threads stood ready without one. | **More work**: 79 core-seconds against 52. The control nodes took 0.8 core-seconds a job. |
| From the cells | Each other, and the bucket, with 6 calls open. | More work: 7.6 core-seconds against 6.2. |

The workers were not pinned, so a busy one could borrow idle cores. Their caches held 36 GB in all, and the burst read 8.3 GB from the bucket.

## The benchmarks' own choices

| Question | Choice |
|---|---|
| Which years? | The preset `country` has 30 m cells, ten classes, and only two classes in each cell's history. So the atlas moves edges in small spots, and adds clearings that last. 1.2% of the cells change in a year. |
| Which bucket? | One in Go would need another compiler. Several Python processes on one port took 0.9 cores for 2,000 reads a second. We did not seek their ceiling. They keep the objects in a folder, so a store lasts between runs. |
| How does the cluster get the maps? | Workers open no VRT, and an upload from one client took about 14 core-seconds for a G cells. So each year is published as GeoTIFF tiles, which took 10 and run on all workers. |
| Who asks? | Admins, since the answers to other users hide what was read. 0.4.0 states bytes but not reads, so the reads of each kind come from questions that went alone. |

The first run of the continent had no bound on the caches, which shared one disk of 79 GB. Their indexing stood still before it was complete, probably for lack of room.

The scenarios of `bench/stress.py` were only tried on four crowded cores, at 30 to 40 queries a second and with 110 maps in place of 2,200. Nothing was wrong or lost.
Even so, 0.4.0 missed the goals of `store-away`, `lose-zone`, `one-way`, `rolling-restart`, `overload` and `restart-controls`, where it fetched 567 MB of packs against a goal of 40.
