# A synthetic series, and a benchmark on it

## The problem

Every benchmark so far asked about one map, in a closed loop. Real questions ask about one place in 40 years, and arrive whether or
not the last ones were answered. Forty real maps of 24 G cells cannot ship with the project, so `synth` had to make a series.

In a real series, 0.5 to 1.3% of the cells change in a year, yet over 90% of the mixed 64 x 64 blocks do. A series that changed in a few
large blobs would reward a design that shares unchanged tiles between years, which real maps do not.

## How years differ

| Option | Verdict |
|---|---|
| Another seed for each year | Nearly every cell changes. |
| Apply each year's changes to the year before | The fortieth year costs forty passes, and patches multiply. Not built. |
| Shift small spots by a cell or two | It frays every edge, so later years would be more broken than real land. Not built. |
| **Refine the last level twice, and let each spot turn between the two drafts at its own pace** | Chosen. |

Spots are 4 x 2 cells, and turn every 4 to 11 years. With one pace for all, a year would come back exactly. Over a whole map of
15,500 cells a side, counted with NumPy from the GeoTIFFs:

| | Land | Changed, of all cells | Of the land | Mixed blocks that changed |
|---|--:|--:|--:|--:|
| 1985 to 1986 | 50.2% | 0.61% | 1.22% | 97.1% |
| 2023 to 2024 | 50.2% | 0.61% | 1.22% | 96.9% |

The pace was chosen so that both readings of "the cells" lie within the range. Making and importing such a map took 2.2 core-seconds,
against 2.1 for `continent`, which has more land but is drawn once.

The price is that a cell has only two classes in its whole history, so 1985 and 2024 differ in just 3.1% of the land. **Do not use this series
to judge a design that stores years as differences from one base map:** it would look far better than on real maps.

## The same cells for `verify`

A cropped GeoTIFF has other row numbers, so first cells and digests would differ from the cluster's. `--only` keeps the whole
grid and leaves the rest of it no-data, which a sparse GeoTIFF does not store. One thing still differed, and ended the first run:
the warning about a reclass that names absent classes speaks of the whole map. Warnings are therefore not compared.

## The senders

They are Python processes with asyncio, since the benchmarks run on machines that have nothing else. Bodies are made before the
clock starts. Answers are not parsed, except for the sample.

Two senders and two empty servers shared three cores of a busy machine, for one run of 5 or 10 s in each row:

| Reading answers | Load | Processor time a question | Late at p99 |
|---|---|--:|--:|
| asyncio's streams | The mix at 1,000 a second (510 MB) | 0.60 ms | 19 ms |
| | 10,000 windows a second | 0.16 ms | 1,625 ms |
| **One shared buffer, copying only what is kept** | The mix at 1,000 a second | 0.26 ms | 12 ms |
| | 10,000 windows a second | 0.09 ms | 276 ms |

The empty server shares that code, so it got cheaper too. 10,000 a second need about one core, so four senders are the default.

## What the first runs showed

These ran on three busy cores, so only the ratios count.

- **`mesh_cbc` is most of the work.** On 40 maps of 240 M cells at 10 questions a second, the workers spent 359 ms a question, and 146 ms
  with `--no-mesh` (one run each, with other questions). A query for it labels the whole map. On maps of 2.4 G cells it is refused, so one question in twenty gets no answer.
- **Cold sets of regions.** With five sets of up to 180,000 farms that no node had read, the median wait at 20 questions a second was 12 s, although
  reading one set takes about a second. After one pick from each set on each node it was 15 ms. The benchmark now makes those picks first, and prints their time.
