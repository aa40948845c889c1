# A pyramid of summaries

A process remembers the summary and totals of aligned squares, from 256 cells up, for a reclass that is used again on the same land.
New windows then cost a sixth to a quarter of their cells, and new polygons a fifth to a third. Chips were raced again, and stay.

## The problem

A fold serves only a whole pack. Every pack that a window or a polygon cuts was labeled from its cells, for every job, though nine
in ten of [the observatory's](../docs/explanation/observatory.md) questions use one of two legends.

## What is remembered, and when

| Rectangle | Remembered | Why then |
|---|---|---|
| A whole pack, a square of packs, or a task's leaf | The second time | A fold is so cheap that encoding would show, and most reclasses never return. |
| A shape's part of a pack, from 2^19 cells | At once, on a worker | It saves most for each byte. Control nodes remember answers, so a worker sees a repeat only a few times. |
| Squares within a pack | When a third shape covers them | Building them costs more than labeling once. A town and its state should not start that. |

Building every pyramid in advance was not tried. At the sizes below, two legends on 40 maps of 12 G cells of land would take over 100 GB.

Nodes are kept in the form in which they travel. By their fields' sizes, a small node takes over ten times as much as objects. Decoding is about a tenth of a warm job.

A node's key says which of its sides are seams. Storing it with four open rims, and closing them on use, would have shared a few more nodes, for more code.

## The key

It has the opened map, what the reclass makes of each of its classes, the rectangle, a SHA-256 of the cells that the shape covers, and
**every option but a list of those that do not matter**. So an option that is added later costs reuse, and never an answer.
There is no key where a source does not vouch for its cells.

One dependence is in no option: on oblong cells, the unit in which perimeters are added up follows the size of the window. The key holds that unit.

## Measured

`bench/reuse.sh` ran three times, on one thread in a process that stays. Each figure is ms of processor time for a job: the median, and in
brackets the worst. The machine's load was about 150, so trust the ratios. With reuse, a figure is the mean of the later half of 80 or 100 jobs.
No threshold was tuned on these maps.

- **Country:** the synthetic preset, 400 M cells in degrees, half of them land.
- **Open:** WorldCover of Ecuador, mirrored to 268 M cells.
- **Urban:** NLCD of Rhode Island, mirrored to 151 M cells.

Windows are a quarter of the map. Polygons are about 7,000 cells across. "Cells" and "chips" still use the folds of whole packs.

| | Land | Cells | Chips | Pyramid | Pyramid, with chips on its borders | MB kept |
|---|---|--:|--:|--:|--:|--:|
| Windows, habitat | country | 63 (64) | 35 (45) | 10.4 (12.4) | 13.4 | 15 |
| | open | 47 (52) | 29 (34) | 10.2 (11.6) | 12.9 | 14 |
| | urban | 72 (90) | 121 (129) | 11.4 (13.8) | 35 | 10 |
| Windows, every class | country | 101 (119) | 52 (59) | 20 (21) | 16 | 39 |
| | open | 82 (85) | 29 (41) | 15 (19) | 23 | 30 |
| | urban | 88 (95) | 79 (99) | 22 (27) | 47 | 39 |
| Polygons, habitat | country | 36 (36) | 30 (30) | 10.7 (13.3) | 11.4 | 13 |
| | open | 33 (34) | 19 (29) | 9.6 (12.0) | 14.0 | 11 |
| | urban | 62 (77) | 84 (114) | 12.7 (15.0) | 41 | 9 |
| Polygons, every class | country | 46 (66) | 22 (36) | 14.2 (14.5) | 16 | 35 |
| | open | 46 (59) | 21 (21) | 12.9 (13.6) | 16 | 22 |
| | urban | 90 (126) | 80 (111) | 24 (33) | 39 | 31 |

Polygons miss the target of a quarter in five rows of six. In a profile, what remains is spread over the border's blocks and their merges.

| A whole map, every class | Without reuse | A known reclass | kB kept | New reclasses, without reuse and with it |
|---|--:|--:|--:|--:|
| Country | 20 (27) | 3.8 (4.0) | 351 | 17.8, 18.7 |
| Open | 11.9 (12.2) | 3.2 (4.3) | 259 | 12.4, 12.5 |
| Urban | 55 (57) | 4.6 (4.8) | 284 | 57, 57 |

In single runs, the jobs that built squares took up to 1.5 or 2 times as long as from cells. So one or two later shapes on the same land repay them.

## What failed

- **We expected to delete chips.** The earlier race had only habitats. With every class, chips are 2 to 2.8 times as fast as cells outside cities,
  for a shape and a reclass that are both new. New towns of 2 M cells took 2.1 ms against 4.4, in one run. Nothing else helps there, or in `run`,
  whose memory ends with it. They do lose for a habitat in a city, by up to 1.7 times.
- **Chips on the pyramid's borders** lost in eleven rows of twelve, by up to three times ([the patch](rivals/chips-on-borders.patch), against d1902fca).
- **Towns gain little.** In one of 2 M cells, more blocks lie on the border than inside. They gain from chips and from remembered answers.

## Left

A pyramid on disk would serve `run`, which now reuses summaries only within one job.
