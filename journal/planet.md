# The planet, and how many machines

A synthetic planet of 3.4 trillion cells was imported in 162 s on 800 cores, and gave its first answer 29 s later.
A habitat job then took 1.9 s and 200 countries 6.3 s, which miss their targets of 1 and 2 s. The workers were still indexing further copies.
Smaller clusters gave a rule for the number of machines, and a cost model says what 10,000 cores would and would not change.

All machines were VMs whose processors differ by up to a factor of two, joined by tunnels with round trips of 2 ms. The large run had 100 workers of
8 cores with 23 GB of free disk, three control nodes of 8 cores, and a Ceph store of ten machines of 4 cores. It ran once, for eleven minutes, on "Merge: gyrate in vectors"
with "import: a very large map is written in the leaves of its census, so that its first job finds them cached".

## The planet

`bench/planet.py` ran it. The prototype's figures are from other machines of the same kind.

| | Prototype | Now | Target |
|---|--:|--:|---|
| Import, with synthesis, into 128 GB | 205 s | 162 s | 200 s: met |
| From its end to the first answer | 105 s | 28.5 s | 30 s: met |
| To one indexed copy: of 99%; of all | | under 111 s; 170 s | |
| To habitat jobs of under 2 s | 11 minutes | 161 s | 4 minutes: met, but see below |
| A habitat job: best, median and worst of 20 | 1.5 to 1.8 s, of 3 | 1.5, 1.9, 7.6 s | 1 s: **missed** |
| Its core-seconds | 251 | 130 to 156 | |
| 200 countries: best, median and worst of 5 | 2.7 to 3.0 s | 4.6, 6.3, 7.3 s; 473 core-s | 2 s: **missed** |

**The timed jobs did not have the cluster to themselves.** They ran from 160 to 247 s after the import, while the copies grew from 2.4 to 3.0, so
every idle core was building folds. The prototype's jobs came after 11 minutes. We could not keep the machines until they were at rest, and so do not know
how much of either miss that explains. A habitat job's work is only 0.17 s for 800 cores. On a ninth of the planet and 64 cores, in the same state, a job's branches
ended between 0.25 and 1.13 s, and the root needed only 0.05 s more. So we would look first at how builds give way to leaves, and at shards
that only one slow machine has. We did not trace the job of 7.6 s. The next worst took 3.3 s.

The first job read 9 GB from the store. [A rehearsal](wanted-files.md#keeping-what-was-imported) had shown that it would otherwise have read most of the map.

### What was checked, and what was not

- Three windows gave the digests of `verify`, which read their packs from the store. Two are squares of 70 M cells on either side of the antimeridian,
  and the third is a band round the Earth, whose patches cross it.
- The 24 habitat jobs took turns at three reclasses, and the five jobs by country were one question. No result is cached. All answers to one question were the same to the bit.
- One of those reclasses was the first job's, which found no index for most of its packs and labeled their cells.
- **The check of the whole planet from cells alone did not run.** It came last, and our time on the machines ended. It has passed for small planets, and for the prototype.
  So the other two reclasses, and the countries, have only agreed with themselves. The script's usage now puts that step before the timed jobs.

### From GeoTIFF tiles in S3

A planet of a twentieth of the size, as 2,651 tiles of about 9 GB in all, was imported by 64 cores in 205 s. Its digest was that of the same planet
synthesized on the cluster, and a band round the Earth agreed with `verify` on the tiles.

The workers were only 8% busy. That store had three machines of two cores, and the workers read about four times the tiles' bytes from it. A remote file is read through one
buffer of 128 KB, and a pack needs only a few small blocks from each of nine rows. Asking for exactly those ranges would mend it, and we have not.

## The continent on 800 cores

[The manual](../docs/explanation/performance.md#on-a-cluster) has the table. Every answer was checked. To make that affordable, all bursts asked
the same 250 questions. Where the misses' time goes, by medians:

| | Submitting | Computing | Downloading | Core-seconds |
|---|--:|--:|--:|--:|
| 3,000 districts: 39 MB of GeoJSON in, 10 MB out | 0.58 s | 0.69 s | 0.18 s | 55 |
| A 10 km grid: 61 MB out | 0.02 s | 0.59 s | 0.44 s | 55 |

- Chips halved those core-seconds. The waits were 1.9 and 1.5 s before, on other machines, and are now 1.6 and 1.1. The first grid, without chips, took 1.6 s and 119 core-seconds.
- A burst of 250 took 6.1, 5.8 and 4.9 s on 200 cores, and 2.10, 2.08 and 2.05 s on 800. That is 2.8 times the jobs a second, and the target was 3.2.
  The cores were 61 to 74% busy with it, and then 46 to 51%.
- ENN and every metric each took about 1,400 core-seconds, with different reclasses. That is 1.8 s for 800 cores, but they waited 6 and 10 s.
  We suspect the upper merges, where one thread compares a whole seam ([isolation](isolation.md)).
- Every metric *with medians* repeats the measuring for each pass of the search. On 3 G cells it took six passes and twelve times the core-seconds of ENN. We did not run it on the continent.
- The table of 355 million patches was stored after 1.6 s, and its 1.5 GB took 9 s to download. Decoding every row with pyarrow and finding the digest took 14 s more.
  Other reclasses leave up to 620 million patches, which at that rate would take 17 s.

We did not repeat the faults under load, or the first job on empty caches.

## The day on 64 cores

Eight workers, with three jobs of each kind, and all answers checked. The target is 2 x core-seconds / cores + 0.5 s, and under 10 MB from the store.

| Kind | Median, worst, s | Core-seconds | Target, s | |
|---|--:|--:|--:|---|
| A light reclass | 0.45, 0.56 | 7.4 | 0.73 | met |
| Habitat | 0.37, 0.63 | 6.8 | 0.71 | met |
| A large window | 0.49, 0.50 | 7.1 | 0.72 | met |
| Medians | 0.63, 0.63 | 12 | 0.88 | met |
| Core areas | 2.7, 3.5 | 141 | 4.9 | met, but one job read 17 MB |
| 48 countries | 1.29, 1.38 | 23 | 1.2 | **missed** |
| A 10 km grid | 2.5, 2.7 | 57 | 2.3 | **missed** |
| 3,000 districts | 3.6, 4.4 | 54 | 2.2 | **missed** |

The control nodes had 4 cores, and they and the client served two other clusters meanwhile. Districts took 1.1 s to submit, and a grid 0.8 s to download.

## A rule for the number of machines

We ran `bench/day.py steady` with one worker killed, and jobs that came at random. The mix was the day's without the districts, which cost the workers as much as a grid.
For N billion cells, its mean job costs about N / 3 core-seconds. The slowest kind, core areas, costs about 1.2 N and sets the 99th percentile. With C cores alive:

```
load = jobs a second x N / 3 / C
p99  = 1 + 1.2 N / C / (1 - load)^2  seconds
```

| N | Machines alive | Jobs | Load | Measured, s | The rule, s |
|--:|--:|--:|--:|--:|--:|
| 12 | 1 | 18 | 10% | 2.2 | 3.2 |
| 12 | 1 | 54 | 30% | 2.4 | 4.7 |
| 12 | 1 | 74 | 54% | 6.3 | 9.5 |
| 12 | 3 | 62 | 24% | 1.6 | 2.0 |
| 12 | 3 | 166 | 64% | 3.4 | 5.6 |
| 120 | 7 | 14 | 16% | 4.2 | 4.6 |
| 120 | 7 | 33 | 31% | 5.7 | 6.4 |
| 120 | 90, with an earlier version | 197 | 76% | 3.1 | 4.5 |

Under 100 jobs, the measured figure is simply the worst. Without the square the rule was closer for some, but fell below five of these rows. We chose the form that
errs on the safe side in all, since so few jobs understate a tail. It was fitted to these rows, and has not been tried on others.

## The cost model

For one job of S core-seconds, on N billion cells and C idle cores:

```
wait = 0.05 + 2 S / min(C, leaves) + 0.01 sqrt(N)  seconds
       fixed  the slowest machine    the seams, which grow as the map's side
```

A habitat job's S is about 0.03 N in metres and 0.04 N in degrees. The continent has 512 leaves for a job from the index, and up to 2,048 for one from cells. The planet has 4,096 or more.

| Job | S | Cores | Model, s | Measured, s | On 10,000 cores, by the model |
|---|--:|--:|--:|--:|--:|
| Continent, habitat | 6.8 | 64 | 0.37 | 0.37 | |
| | 3.6 | 800 | 0.17 | 0.17 | 0.17 |
| Continent, core areas | 141 | 64 | 4.6 | 2.7 | 0.3 |
| Continent, density | 592 | 800 | 1.6 | 1.9 | 0.7 |
| Continent, ENN | 1,400 | 800 | 3.7 | 6.5 | 1.5 |
| Planet, habitat | 138 | 800, and not idle | 1.0 | 1.9 | 0.7 |
| Planet, 200 countries | 473 | 800, and not idle | 1.8 | 6.3 | 0.9 |

The first two rows set the constants. The model is within a factor of two of the others, except for the countries. It has no term for polygons, large results or halos, so
the last column is a lower bound for those. **Nothing above 800 cores was measured.** What follows for 10,000:

- **One census gains nothing on the continent, and little on the planet,** where the seams take most of what is left. Jobs that read cells gain two or three times.
- **A burst gains about twice.** The two sizes fit 0.8 + 1,000 / C seconds for 250 jobs, which gives 0.9 s. The fixed part would then be nearly all of it.
- **An import gains nothing** unless the store grows too. Ours took the planet at 0.8 GB a second, and took a continent at nearly that rate from only 200 cores.
- **Caches would not shrink** by themselves, because the automatic number of pools stops at 64. Each shard would get 40 copies, all read from the store. Set `pools` to 512 or so.
