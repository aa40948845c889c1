# The planet, and how many machines

A synthetic planet of 3.4 trillion cells was imported in 169 s on 800 cores, and every answer equalled the one from labeling all its cells.
A habitat job took 1.2 s and 200 countries 3.0 s in the median, and the first answer 63 s. Those miss their targets of 1, 2 and 30 s.
Smaller clusters gave a rule for the number of machines, and a cost model says what 10,000 cores would and would not change.

All machines were VMs whose processors differ by up to a factor of two, joined by tunnels with round trips of 2 ms. Each large run had 100 workers of
8 cores with 23 GB of free disk, three control nodes of 8 cores, and a Ceph store of ten machines. **Each had other machines, and none took turns with another version,** so a
difference between two columns may be the machines'.

| Run | Code | Cores of a store's machine |
|---|---|--:|
| First | "Merge: gyrate in vectors", with "import: a very large map is written in the leaves of its census, so that its first job finds them cached" | 4 |
| Second | "Merge: long results are compressed, and polygons are smaller and stored sooner", with a seat for every two cores and a log line for each task | 4 |
| Third | "Merge: version 0.2.0, and a store that it wrote" | 8 |

## The planet

`bench/planet.py` ran it.

| | Prototype | First | Second | Third | Target |
|---|--:|--:|--:|--:|---|
| Import, with synthesis, into 128 GB | 205 s | 162 s | 254 s | 169 s | 200 s: met |
| From its end to the first answer | 105 s | 29 s | 32 s | 63 s | 30 s: **missed** |
| To one indexed copy | 11 minutes | 170 s | 185 s | 169 s | 4 minutes: met |
| A habitat job: best, median and worst | 1.5 to 1.8 s | 1.5, 1.9, 7.6 s | 1.3, 1.6, 1.8 s | 0.8, 1.2, 2.2 s | 1 s: **missed** |
| Of how many; copies meanwhile | 3 | 20; 2.4 to 2.9 | 9; 3.8 to 3.9 | 20; 2.8 to 3.0 | |
| Its core-seconds | 251 | 138 | 150 | 128 | |
| 200 countries: best and worst | 2.7, 3.0 s | 4.6, 7.3 s | 2.5, 3.1 s | 2.5, 4.0 s | 2 s: **missed** |

**No run reached rest.** Even at 3.9 copies, after six minutes, builds still took a sixth of the cores. We had blamed them for the first run's waits, and that was mostly wrong:
the second run's traces showed [120 leaves of solid city](slowest-part.md#the-planet). The third run cut those further. In its median habitat job, half of the root's 64 parts had ended after 0.62 s
and the last after 0.95, against about 0.55 and 1.43 before. The countries took 0.5 s to submit, and their parts ended between 0.9 and 2.1 s.

**The third run's first answer is twice as slow as the others', and we do not know why.** It read 44 GB from the store, where the first run's read 9. Since the second run, a city's shard is cut into many leaves, while
the import left it whole on one machine. We suspect that other machines take those leaves and fetch them. The run had also deleted a continent seconds before the import.

The store sets the pace of the import, during which a worker uses about half a core. In the second run, the busiest of the store's machines used 3.3 of its four cores, so the third had larger ones.

### What was checked

- **The second run labeled the whole planet from its cells, without the index,** for each of three reclasses and for the 200 countries. Each took 8 to 13 s, and 1,300 to 3,300 core-seconds.
  The three digests are `c32fdafeaa0b565f`, `5e1e4881ea9694dd` and `348471841f709ebf`, with `bench/planet.py --seed 1 --questions 3`.
- The second run's 31 timed jobs and the third's 29 each asked one of those four questions, and the whole result was the same to the bit. No result is cached.
- In the first two runs, three windows gave the digests of `verify`, which read their packs from the store. Two are squares of 70 M cells on either side of the antimeridian,
  and the third is a band round the Earth, whose patches cross it.
- Labeling from cells shares the merges with the index. `verify` shares nothing, but cannot hold the whole planet.

### From GeoTIFF tiles in S3

A planet of a twentieth of the size, as 2,651 tiles of about 9 GB in all, was imported by 64 cores in 205 s. Its digest was that of the same planet
synthesized on the cluster, and a band round the Earth agreed with `verify` on the tiles.

The workers were only 8% busy. That store had three machines of two cores, and the workers read about four times the tiles' bytes from it.
They now [ask only for the blocks that they need](one-version.md#asking-a-server-for-the-right-ranges). We timed that on a ninth of the tiles, and did not repeat the whole import.

## The continent on 800 cores

[The manual](../docs/explanation/performance.md#on-a-cluster) has the third run's tables. Every answer was checked. To make that affordable, all bursts asked
the same 250 questions, and all steady loads the same 197. The figures for ecae389 are from earlier runs, because our time on the machines did not allow it a turn.

| Worst wait | ecae389 | First run, or earlier | Third run | Target |
|---|--:|--:|--:|--:|
| 250 jobs at once: from one user; from 250 | 12.6 s | 2.1 s | 2.17 s; 2.26 s | 2 s |
| A small window meanwhile | | 0.6 s | 1.4 s | 0.3 s |
| One habitat | 0.24 to 0.47 s | 0.23 s | 0.39 s | 0.2 s |
| Districts; a grid | 1.4 to 2.5 s; 1.6 s | 1.7 s; 1.5 s | 1.86 s; 1.04 s | 1 s |
| The first job on empty caches | 15 s | 4.3 and 5.9 s | 8.2 s | 4 s |
| The 99th percentile at a load of 70%, without a fault | | 1.9 s | 4.6 s | |
| What lost or frozen machines add to it | | 1.2 and 2.2 s | about 2 s | 1 s |
| Jobs a second, against 200 cores | | 2.8 times | 2.1 times | 3.2 times |
| Cores of a control node at rest | 0.5 | | 0.45 to 0.58 | 0.1 |

**Every target in this table is missed, and several rows are worse than before.** What we know of each:

- **Bursts.** On 200 cores they fell from 4.9 to 6.1 s to 4.5, with 80 to 85% of the cores on useful work. On 800 that share was 41 to 46%, while the control nodes used four to six of their eight cores.
  [They are the limit](slowest-part.md#bursts), for small windows too. The ratio fell because only the smaller cluster gained.
- **One habitat** took 0.19 s in the median, of which computing was 0.10.
- **Empty caches.** The job was submitted half a second after the workers were started, and no part of it ended before 4.9 s. It read 6.9 GB, while the store sent about 17,
  so the loaders took most of the store's time. They now want six copies in place of three. We would try to let further copies wait for this job too.
- **The steady load.** The median wait rose from 0.47 s to 1.3, and we did not find out why. The earlier run's seed is lost, so its jobs may have come more evenly. Here the slowest all came within one second.
  Core areas cost 186 core-seconds, against 128 then. The control nodes used half of their cores, and a result took 0.2 s to fetch.
- **Faults of a control node.** Against the same job without a fault, the worst extra wait was 4.4 s when the node was killed, 8.6 s when it lost the store, and 10.3 s when it was cut off. Two runs without a fault differed by up to 1.7 s.
  In the last two cases, the slowest jobs mostly waited to be submitted or downloaded, for about as long as the fault lasted. Packets were dropped in silence, and the benchmark's client waits a minute before it tries
  another node, which is longer than the command line does. [Without load](slowest-part.md#control-nodes-that-fail) these faults cost up to 1.4 s.
- **At rest** was measured for five seconds, just after 4,000 jobs. With two workers, a control node used 0.07 to 0.16 of a core.

Where the time of regions goes, by medians:

| | Submitting | Computing | Downloading | Core-seconds |
|---|--:|--:|--:|--:|
| 3,000 districts, first run: 39 MB of GeoJSON in, 10 MB out | 0.58 s | 0.69 s | 0.18 s | 55 |
| Third run: 21 MB of WKB in | 0.41 s | 0.55 s | 0.16 s | 51 |
| A 10 km grid, first run: 61 MB out | 0.02 s | 0.59 s | 0.44 s | 55 |
| Third run, compressed | 0.02 s | 0.41 s | 0.40 s | 60 |

The benchmark now sends WKB and takes compressed results, as the command line does. [That alone](regions-in-a-second.md) is worth about 0.2 s of the districts' wait.

Only the first run had these:

- ENN and every metric each took about 1,400 core-seconds, with different reclasses. That is 1.8 s for 800 cores, but they waited 6 and 10 s.
  We suspect the upper merges, where one thread compares a whole seam ([isolation](isolation.md)). Their medians were not run on the continent.
- The table of 355 million patches was stored after 1.6 s, and its 1.5 GB took 9 s to download. Decoding every row with pyarrow and finding the digest took 14 s more.
  Other reclasses leave up to 620 million patches, which at that rate would take 17 s.

## The day on 64 cores

Eight workers and control nodes of 4 cores, with the third run's code. There were eight jobs of each kind, and all answers were checked. The target is 2 x core-seconds / cores + 0.5 s, and under 10 MB from the store.
In the first run, the control nodes and the client served two other clusters meanwhile.

| Kind | First run: worst of 3, s | Median, worst, s | Core-seconds | Target, s | |
|---|--:|--:|--:|--:|---|
| A light reclass | 0.56 | 0.33, 0.37 | 6.5 | 0.70 | met |
| Habitat | 0.63 | 0.26, 0.34 | 4.2 | 0.63 | met |
| A large window | 0.50 | 0.23, 0.36 | 3.6 | 0.61 | met |
| Medians | 0.63 | 0.39, 0.81 | 9.8 | 0.81 | met |
| Core areas | 3.5 | 3.4, 3.6 | 170 | 5.8 | met, but a job read 30 MB: **missed** |
| 48 countries | 1.38 | 0.82, 1.17 | 19 | 1.1 | **missed** by one job |
| A 10 km grid | 2.7 | 1.7, 2.1 | 55 | 2.2 | met |
| 3,000 districts | 4.4 | 2.0, 2.25 | 52 | 2.1 | **missed** by one job |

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
| 120 | 100, in the third run | 197, twice | 68% | 4.3, 4.6 | **2.8** |
| 120 | 90, in the third run | 197 | 76% | 6.6 | **4.3** |

Under 100 jobs, the measured figure is simply the worst. Without the square the rule was closer for some, but fell below five of these rows. We chose the form that
erred on the safe side in all, since so few jobs understate a tail. **The last two rows came later, and the rule fails on both.** It has no term for the control nodes.
We left it for the small clusters that it was fitted to, which we did not measure again, and the guide warns of large ones.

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
| Planet, habitat | 128 | 800, and not idle | 1.0 | 1.2 | 0.7 |
| Planet, 200 countries | 392 | 800, and not idle | 1.6 | 3.0 | 0.8 |

The continent's rows are from the first run, and the planet's from the third. The first two set the constants, and the model is within a factor of two of the others. It has no term for polygons, large results or halos, so
the last column is a lower bound for those. **Nothing above 800 cores was measured.** What follows for 10,000:

- **One census gains nothing on the continent, and little on the planet,** where the seams take most of what is left. Jobs that read cells gain two or three times.
- **A burst's wait falls by a third.** The two sizes fit 1.4 + 620 / C seconds for 250 jobs, which gives 1.5 s. Nearly all of that is the control nodes'.
- **An import gains nothing** unless the store grows too. Ours took the planet at 0.8 GB a second, and took a continent at nearly that rate from only 200 cores.
- **Caches would not shrink** by themselves, because the automatic number of pools stops at 64. Each shard would get 80 copies, all read from the store. Set `pools` to 512 or so.
