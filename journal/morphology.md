# Morphology from rectangles that overlap

Whether a cell is edge or perforation can depend on a core in another tile, and on a hole that spans the continent.
So neighbouring rectangles label a common band, join their pieces along its outer lines, and hand one number for each piece back down.
Away from borders and no-data, every cell agrees with landschaft's MSPA, in a tenth of its processor time and a twenty-fifth of its memory.

Built in "morphology: core, edge, perforation, islet and margin, from rectangles that overlap".

## Which classes

MSPA's bridge, loop and branch come from a thinning whose reach is unbounded and whose ties follow the order of a queue. We know of no
tiled method that matches it. We could have offered a rule of our own, by the number of cores that a leftover piece touches. But that takes two more passes,
and its numbers could be compared with nobody's. We chose the six simplified classes, which can be checked cell by cell.

We found the rules by calling landschaft on real maps and comparing its output with a few lines of SciPy, before writing any C++.

- **Reach.** Our guess was "less than the width plus 1". It held at widths of 1 to 10, but at 32 a cell at a squared distance of 1,088 was core.
  "At most the width plus 0.98" fits all that we tried, up to 100.
- **Perforation.** The simple rule is that all edge in a hole is perforation. It needs no fact from beyond the tile, and it is what
  landschaft's `spa` gives. But its `mspa` gives a core inside a hole an edge of its own. On the maps of Ecuador, Rhode Island and São Tomé,
  the simple rule makes 3.4%, 0.6% and 4.8% more perforation. It also calls a wood in a large clearing "perforated" on its outside. We follow `mspa`.

With these, no cell of those three maps differs from `mspa` (width 1 and 10 8-way, width 3 4-way), once they lie in a frame of background.
[The guide](../docs/guide/morphology.md#where-it-differs-from-guidostoolbox) has the differences at borders and no-data.

## Which core encloses which hole

We expected to send a tree of enclosures up and down. It is not needed. The core around a hole begins in an earlier row than the hole, and a
core inside the hole begins in a later one. So each piece needs only a **key**: its first cell, or zero if it touches the border. A whole core or hole
has the least key of its pieces. Islets fit the same scheme, with zero for a patch that has a core.

## Facts about cores in other tiles

A tile needs the keys of cores within reach of it, and a census's summary has only those that touch it. We weighed these on paper, and built the last.

| Design | Why not |
|---|---|
| Leaves store labelled strips for their neighbours | A third pass, and the same problem again between the tiles of a leaf. |
| Four ordinary summaries, shifted diagonally by the reach | They leave cells uncovered where a tile is narrower than twice the reach. |
| All runs of the band in the summary | It grows with the width, and has a run for every row of an upright seam. |
| **Label the tile with its band, and list pieces along the band's two outer lines** | |

A path that leaves a tile's band must cross its outer line, and the neighbour has labelled that line too. A join is then only "pieces that
hold the same cell are one". It knows no connectivity and no corners, and the antimeridian is one more pair of lines.
Since taking the least key twice does no harm, the way down needs no tree either: a lead unites all its parts at once.

The price is a second kind of summary, so `merge/` and `Descent` could not be used. The cell kernel and the store's `KeptTree` are.

## What went wrong

The first version drew a disc around each cell of an inner core's rim, run by run. Such cores are few on real land, and fewer at wide edges, so that
looked safe. But no-data wears away no core. A hole full of specks of forest in no-data, on 4 M cells at a width of 100, took **212 core-seconds**.
Now each hole's inner rims grow together as bits, and only if the hole has any edge. That map takes 1.0.

## Speed

WorldCover of Ecuador, mirrored to 256 M cells, from a GeoTIFF, by `bench/moving_windows.py --only mspa spa`. We write our map, and landschaft does not.
These are medians and ranges of three turns on 16 cores. **The machine was very busy**, with a load of 110 to 160 on 32 cores, so trust the processor time.

| | Wait, s | Core-seconds | Peak MB |
|---|--:|--:|--:|
| patchcensus, beside `mspa` | 1.76 (1.15 to 1.95) | 4.2 (4.0 to 4.3) | 290 |
| landschaft `mspa`, which also finds bridges | 37.9 (35.9 to 45.3) | 42 (42 to 49) | 7,368 |
| patchcensus, beside `spa` | 1.32 (1.14 to 1.61) | 4.1 (4.0 to 4.2) | 294 |
| landschaft `spa`, with six classes | 40.2 (36.6 to 41.5) | 37 (37 to 40) | 4,722 |

On an idle machine, landschaft had taken 11.8 s for a map of this size. Even our worst wait on the busy one is a sixth of that.

Widths of 10 and 100 took 3.4 and 6.1 core-seconds, in single runs. Imported synthetic continents of 0.26, 1 and 4 G cells took 3, 14 and 49 core-seconds,
and 163, 222 and 236 MB on four threads. Each cell is labelled two or three times. In a profile, the cell kernel has 16% and turning
cells into forest and background has 14%, so no single step is left that would repay much work.
