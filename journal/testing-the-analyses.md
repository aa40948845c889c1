# The independent test of the analyses

It compared 7bab56d9 with a referee that was written from the manual, in NumPy, SciPy and pyproj, and shares no code with the program.
The cluster had one control node and three workers. The scripts were not kept, so the seeds only identify the runs.

## Against the referee

| What | Seeds | Verdict |
|---|---|---|
| 1,655 random jobs: moving windows, density, morphology, change with fates, and buffers | From 0, 1000, 2000, 10000, 11000, 20000, 30000, 40000, 50000 and 900000 | 1,616 agreed at once |
| 60,000 polygons on two maps, some merged and some invalid: tables, results, picks, change and density | 1 | All 160,461 counts of cells agreed |
| A sparse map of 4.6 billion cells: transitions, morphology and the forest's cells | 7 | Agreed |
| 1.2 billion cells, 41 edits, and six regions of up to 615 million cells: classes and transitions | 11 | Agreed to the cell |

The random jobs had ten kinds of grid, with edits, masks, reclasses, mapping units, windows and regions. Each ran on a file and a folder, and about half on the cluster.
From seed 40000 on, many also ran on tiles or used real maps. A focal map was compared at up to 120 cells, and the other maps at every cell.

Of the other 39 jobs, 13 were refused at a stated limit, and 7 met a restart of the test's own cluster. 13 were the referee's errors, and passed once it was mended:
it lacked the four neighbours that a small circle always takes, and missed the southern core of a belt round the Earth. The last 6 were wide circles on the ground, as in N203.

## One route against another

| What | Seeds | Verdict |
|---|---|---|
| 744 focal maps against a census by grid: all 41 metrics, in both conventions | 3 | Agreed |
| 170 tables of regions, on up to three grids, against results, jobs and queries | 0 to 65, 1000 to 1125 | One `status` differed, which led to N208 |
| 149 nearly equal jobs on 1.2 billion cells in up to three years, with large regions, edits and barriers, but no `mesh_cbc` | 1, 2 | Agreed to the bit |
| 76 sets of polygons or buffers at the poles, the antimeridian and cells' centres, in a census, density and change | 1 to 76 | Agreed |
| Parquet files of up to 1.5 million rows in pyarrow, DuckDB and fastparquet, against CSV; their statistics | 2 | Agreed |
| 406 jobs with maps or tables, while nodes were killed, stopped or paused 42 times | 4 | All equalled `run` |

Python and R were tried by hand, with each kind of job.

## Finds

| Id | Rank | What goes wrong |
|---|---|---|
| N201 | 2 | A focal radius in metres gives another window if the cell's sides differ in their last digit, as after a step in terra |
| N202 | 2 | `min_area` then drops the patches of exactly that area |
| N203 | 2 | In degrees, a wide focal circle or edge depth lacked up to 1.1% of its ground |
| N204 | 2 | `focal` gives shares that the projection spoils |
| N205 | 3 | Moving windows on several maps are promised, and refused |
| N206 | 3 | Python's `Result.metrics` looks only at the first region, or raises `KeyError` |
| N207 | 2 | Python's `of_class=False` gives the landscape's metric |
| N208 | 2 | A scattered region that lies half off the map is `ok` |

Their tests are in tests/regressions, from `test_n201_` on.
