# Patches joined across gaps

Planners ask how much habitat an animal can reach if it crosses up to some distance of open land. The only way was to take `--links` into a graph library.
Links stop at a radius of 100 to 300 cells, because their time grows with its square: 66 ns a cell at 500 m, for the forest of the map below.
But groups need no list of pairs, only enough of them to connect.

## What is kept

A rectangle keeps the runs that an outside cell may be near to, less those that their own group hides. Each merge searches between the two halves' runs
and unites their groups. Groups travel beside the patches, so regions, years, edits, `change` and `rank` needed no code.

A prototype kept the outermost cell of each row and column, whatever its group. That is exact on a plane: a hidden cell is nearer to its hider than to anything beyond,
so the two are one group already. On the ellipsoid this fails in two ways.

- A parallel bends, so a cell may be nearer to one across the seam, in the next row towards the pole, than to its hider. So only a cell of **the same group** hides.
  In one row that needs no geometry, since distance grows with the difference in columns. Both ends of a row are kept, which covers the way round the Earth.
- The nearest point of a meridian lies poleward of one's own latitude, by at most D²/2ρ, for a gap D and a parallel of radius ρ. The points of a meridian within D of a cell
  form an interval round that point. If the interval lacks the cell's own latitude, it ends within D²/ρ of it. So a cell that lies deeper than that is hidden by any before it in its column.
  The rim keeps everything within twice this depth, and everything within D once D is over a quarter of ρ. At 50° and 10 km, that is 50 m.

Where a map holds the same ground twice, every run within reach of the overlap stays.

## The search

One routine serves tiles and seams. It halves the runs by place on demand, and stops at two halves that are far apart or already one group.
Before it, one pass over a tile unites all that lies in touching squares, whose side is about a third of the gap. A node of one group is never halved unless a stranger comes near.

| Considered | Why not |
|---|---|
| Leaves whose diagonal is at most the gap, with no labeling. The prototype took 99, 13, 1.2 and 0.3 ns a cell at 3, 10, 100 and 1,000 cells, for one class on a plane | It is quicker for wide gaps, but the other metrics need the patches anyway, and it needs a second method for narrow gaps |
| Groups in place of patches throughout | The perimeter and shape of a group mean little, and the table should still list patches |
| Holding each patch's row until its group closes | One group may hold most of a continent's patches. So names go down the tree with the facts of whole patches, in a second pass |

That second pass needs the same list of open groups from any tiling. So whether a run is kept at all depends only on its place and the rectangle, and grows with neither.

## Timings

Processor time of the whole `run` in ns a cell, on four busy Zen 4 cores, from one run each. The map is WorldCover in Ecuador, mirrored to 268 million cells and imported.
It is laid once on Mercator's grid at 10 m, and once at 50° north in degrees, where a cell is 6 by 9 m. A repeated run differed by up to a fifth.

| | Census from cells | 30 m | 100 m | 1 km | 10 km |
|---|--:|--:|--:|--:|--:|
| Forest alone, Mercator | 1.7 | 10.3 | 6.3 | 3.8 | 4.4 |
| Forest alone, degrees | 1.9 | 9.3 | 6.3 | 3.6 | 4.4 |
| All classes, Mercator | 1.9 | 30 | 21 | 6.8 | 10.3 |
| All classes, degrees | 2.2 | 28 | 16 | 6.6 | 10.5 |

The goal was 3 ns from 100 cells on. The groups of one habitat take 1.7 to 2.7, but with the census beneath them it is missed.
With the table, which names the groups, the forest at 1 km takes 10.7.
Asking for the reach of each band of 64 rows, and not of each row, removed a tenth of the profile on Mercator's grid.

We expected the widest gap to be the cheapest, as in the prototype. It is not, because every run of a tile is then within reach of all four sides, and is looked at from each.
