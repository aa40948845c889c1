# What a place costs a worker

A town that is new costs what labeling its cells does, and a farm costs its report. Neither has one large term left to remove, and many small regions still miss their target.

## By kind of place

`bench/places.py` asks for one place at a time in 40 years, here under a new reclass each time. These are the workers' µs for one map, from [three runs on an idle machine](busy-heaps.md#together).
They include what eight workers use at rest. The first run before the changes was spoiled by background work, and is left out.

| Place | Before | After | An estimate of the floor | What sets that |
|---|--:|--:|--:|---|
| Farm | 669, 591 | 349, 345, 435 | 30 | One block decoded, and some hundreds of numbers written |
| Circle | 940, 872 | 650, 822, 772 | 100 | The report, and 60,000 cells |
| Sketch | 1,508, 1,710 | 1,265, 1,520, 1,638 | 350 | 350,000 cells on average |
| Town | 5,892, 6,117 | 5,250, 5,700, 5,517 | 1,800 | 170,000 runs at 6.4 ns to scan and 2.5 to decode, and the patches |

With a single worker, a farm took 170 to 190. The first time, the legend hardly matters: towns took 5.8, 6.3 and 6.2 ms under the official reclass, none and a new one, on a busy machine.
By the mix's shares, and with nothing remembered, these four come to 31 ms a question. Towns have 22 of that.

| Share of a profile, % | Scan | Reading and decoding | Measuring patches | Report | Opening the inputs | `malloc`, within all |
|---|--:|--:|--:|--:|--:|--:|
| A town, from cells | 36 | 25 | 9 | 3 | 1 | 7 |
| A farm | 2 | 12 | 2 | 27 | 12 | 16 |

## What each change gained

| Change | Gain |
|---|---|
| True sizes are added up in the loops for cells and faces, and unions look two steps up | In degrees, 6.9 to 6.4 ns a run on synthetic land, and 7.2 to 5.9 in a city. In metres, 4.3 to 3.9 in the city, but **4.1 to 4.4** on the synthetic land. Each is the best of 25, in three turns. |
| A disc's row is searched from the width of the row above | The search had a fifth of a circle's profile. |
| A narrow part uses no chips, unless its neighbours do | Reading their strips had 22% of a tiny window's profile, and about 10% of a farm's. |
| One copy of a task, one summarizer for a small region, whole numbers written directly, wide sums converted by words | Each had 2 to 7% of a farm's or a plot's profile. They were not timed alone. |

Adding a label's two sums as one vector made the scan up to a fifth slower, and was dropped.
Chips make a new town 1.45 times as fast, and a farm no faster. They do nothing for a grid of 100 cells.

## Against 0.3.0

`bench/remembered.py` ran once, with the programs in turns for each job, at a load of over 100. The lands are WorldCover of Ecuador and NLCD of Rhode Island, mirrored to 256 M cells.
Both programs were free to build chips. All digests were equal.

| Tasks' ms a job | Open: 0.3.0 | Now | Ratio | Urban: 0.3.0 | Now | Ratio | Target |
|---|--:|--:|--:|--:|--:|--:|---|
| A whole map, a new reclass | 12.4 | 8.9 | 0.72 | 55.5 | 43.0 | 0.78 | 1: met |
| Districts, a new reclass | 119 | 29 | 0.25 | 366 | 80 | 0.22 | 0.25, and 0.33 in cities: met |
| New windows, a known reclass | 40 | 11.3 | 0.28 | 100 | 18.7 | 0.19 | 0.25: missed on open land |
| New polygons, a known reclass | 20.8 | 9.5 | 0.46 | 83 | 20.7 | 0.25 | 0.25: missed on open land |
| 100,000 plots | 2,588 | 1,944 | 0.75 | 2,964 | 2,083 | 0.70 | 0.33: **missed** |
| A grid of 1 km | 873 | 782 | 0.90 | 1,112 | 1,246 | 1.12 | 0.33: **missed** |

The last two rows are single jobs. In `run`, a plot's profile is flat: decoding and scanning have 7% each and the mask 7%, while reading the polygons, the report and printing have 40% together.
A third would need a path with its own totals and report, whose results must equal this one's to the bit.

The plain census of 480 M imported cells, which [had become slower](observatory-tuned.md#run-against-030), now takes 31 and 39 ms against 0.3.0's 40 and 46. Each is the mean of 15 runs.
On an import whose projection distorts, `run` loads PROJ, which adds about 80 ms.

## A cache must not fail a job

With `task_memory_bytes` at 16 MiB, a job that fits from cells failed once its map had a fold of 13 MB. A fold is loaded for a whole pack, and cells for a sixteenth of one.
We could not predict the need of every cache. So a task that passes its limit after it has used a fold, chips or a remembered summary runs once more, on a new thread and from cells.
`test_a_job_that_fits_from_cells_still_passes_once_its_map_is_indexed` fails without that. It covers `Summarizer`, and not the passes that read folds for `mesh_cbc` or the patch tree.
