# The halo on the globe, and the upper merges

On a map in degrees, the halo that ENN carries up the merge tree was several times as large as on a flat map, and the root took five times as long to merge it.
It is now trimmed as on a flat map, wherever the ground is flat enough. Large jobs also share their upper merges among more leads.

## The problem

We had only ever profiled the root on flat maps. This is a control node's processor time outside the kernel, for every metric of landscapemetrics on 576 M synthetic cells:

| Map | Root, s | Where it went |
|---|--:|---|
| In metres | 0.33 | The search across seams 17%, trimming 4%, and no other function over 3% |
| In degrees | 1.8, in a job of 5.5 s | Two thirds in the halo: bounds for every run on all four sides, sorting them, and sines that missed their cache |

[The rule until now](isolation.md#on-the-ellipsoid) kept every outermost cell, and also each hidden cell until the rectangle held 1.6 times its longest gap all round it.
It assumed nothing about how slowly a geodesic bends.

## What is true on the globe

Let s be the step between columns and t that between rows, in radians, and G = √min(s, t) / s columns: 830 at 10 m, 83 at 1 km, and 7 at one degree.
A cell r **hides** p from q if it is nearer to both than they are to each other. Then (p, q) is the nearest pair of neither patch.
Let q lie outside the rectangle, X columns east of p by the short way.

1. **A neighbour in the row, g < G columns east, hides p if X > g.** It is nearer to q, as distances grow with longitude. It is nearer to p than q's meridian is,
   because a parallel's arc exceeds the sine by under half a column while g³s² < 3.
2. **A neighbour in the column hides p if X < G.** Here q lies above or below the rectangle. The point of p's meridian that is nearest to q lies about (Xs)² sin φ cos φ / 2 from q's parallel,
   which is less than half a row. So of that column's cells, the outermost is nearest.
3. So a cell with neighbours on all four sides matters only **at the end of a gap of G columns or more in its row,** and only to cells within about that gap. Only those are kept as hidden runs.
   Gaps in columns no longer matter.
4. **Two cells that hide p from the cell facing it still hide it from the whole side,** if p is less than G columns deep. On a meridian, the bisector of two cells is a great circle, and crosses it once.
   On a parallel, the bend costs less than the hider's sideways step gains, within the G columns that rule 2 needs. Cells change in size by a share of Gs over that depth, so the test has a margin of 8 Gs.
   At one degree that trims nothing, and such maps are small.

Trimming loses the next cell in a row, whose gap rule 3 needs at a seam. The two kept cells above and below it nearly always pass the test of rule 4 instead. If not, the cell is kept with a gap that is too long, which is safe.
A map that holds some ground twice is not trimmed, and keeps every run there, as before.

These arguments are for a sphere, and rely on their margins for the ellipsoid. So we also compared the patch tables with those of the old rule on about 700 random maps: polar, world-wide, overlapping, Mercator and equal-area, in tiles from one cell up.
All were the same. Random patches hardly ever need rule 3, so the test `NearestNeighboursOnAFineGlobeMatchThePlainTwins` draws tall bars, whose middles are nearest to far cells.

The search across a seam now takes the two facing sides first, as on a flat map. Only patches that are still over G/2 columns from a neighbour ask all sides.

## Sharing the merges

| Option | Verdict |
|---|---|
| Threads within the root's merge | Not built. A merge's memory is metered on one thread, its time is charged to one account, and the simulator needs a fixed order. |
| **Four parts for each lead, above 2 G cells** | The root's seams are twice the map's side, in place of 10 to 14 times. It is five lines of the plan, and retries work as for any lead. A continent gets two more levels of leads. |

By the lengths of the seams, the longest chain of merges for 120 G cells falls from 12.6 sides of the map to 5. We did not time that on many machines.

`bench/kinds.py typical --sides 45100 --ways root` timed both changes together, for 2 G cells on 32 workers of one quiet machine. These are medians of three turns, with the worst in brackets.

| | The control node's core-s: 0.3.0 | Now | The job's wait, s: 0.3.0 | Now |
|---|--:|--:|--:|--:|
| ENN, in metres | 0.49 (0.53) | 0.21 (0.22) | 3.6 (4.1) | 2.0 (2.5) |
| Every metric, in metres | 0.52 (0.59) | 0.22 (0.23) | 4.8 (4.8) | 2.8 (2.8) |
| Every metric, in degrees | 7.2 (7.7) | 1.05 (1.29) | 17.2 (18.9) | 5.6 (6.7) |

The target was four times. **In metres it is missed,** at 2.3 times, which is mostly the gain of sharing. In degrees it is 6.9 times, which leaves about three for the halo.
The work that the root gave up is done by four leads at once, so the chain of merges gains less than the root does.
A sweep along the seam, in place of a descent of the R-tree for each run, is the next thing to try.

## What failed

We first kept the old rule and made it quick: a vector pass that found the long gaps in every column, and a table of the gaps too short to matter
([the patch](rivals/all-gaps.patch)). Within a tile that about halved the time for hidden runs. But the halo stayed as large, and the root's 1.8 s above was measured with it.
