# Outlines and links

A patch's outline is fixed by its corners, and if each corner has a sign, the corners of pieces simply add up.
So outlines climb the merge tree as one more sum, in a single pass, and rings are made only when a patch is whole.
Links are the pairs that PROX already finds. Keeping their two ends slowed PROX down, until we moved them out of its hash table.

## The problem

Users take patches into a GIS, and into programs for habitat graphs. The usual way is to polygonize a labelled map, repair the
result and join the metrics to it. We wanted one row for each patch, valid as it stands, and the same bytes under any tiling.

## Options

We compared these on paper, and built the last.

| Design | Passes | What it needs besides |
|---|--:|---|
| GDAL's polygonizer on each tile, and a union at each seam | 1 | GDAL and GEOS on workers. A union in floating point, whose vertices depend on the tiling |
| Trace with final ids. Store closed rings, and send up only the ends of open chains | 3 | A margin, rules for chains that meet at a tile's corner, and a shuffle that brings each patch's rings together |
| **Signed corners, added up the tree** | 1 | An open patch carries all its corners with it |

The second keeps summaries small, and was our plan. But a polygon is one value in a file, so some process has to hold all of it in the end, and a
reader has to as well. Once outlines have a largest size for that reason, carrying them costs no more than the shuffle would.

Where four cells meet, the sign is the north-western and the south-eastern cell, less the other two. That is linear in the cells, so the corners that
a seam made cancel without anyone looking at the seam. A merge only appends two lists. Regions, windows and tiles of one cell needed no code.
Neither did the antimeridian: corners are not shifted there, so a patch comes out cut along it, even if it circles the globe.

The sum of sign × row × column is the patch's number of cells. Each outline is checked against that before it is written.

## Valid rings

Sorted corners pair up into edges, along each row and down each column. The only choice is at a pinch, where two cells touch at a corner.
Turning round the cells makes a ring touch itself if both are in one 4-way piece. Turning round the gaps joins two pieces into a polygon whose
interior is not connected. The OGC's rules forbid both.

We do not label the 4-way pieces to tell which case it is. First every ring turns round the cells. A ring then passes a pinch twice exactly if both cells are
in one piece, and those pinches are switched. A hole finds its shell without any point-in-polygon test: the next edge to its west belongs to the same polygon.

The twin does label the pieces, and walks round each face by face. The two agree on all 65,536 sets of 4 x 4 cells. GEOS finds all 953,792 outlines
of three real maps valid, under both rules, and the largest has 358,940 vertices.

## Speed

Core-seconds on one thread of a busy machine: the least and the most of three runs in turns. Patches are 4-way, and GDAL 3.6 finds as many.
It writes only the class.

| | Rhode Island: 12 M cells, 369,354 patches | Ecuador: 20 M cells, 154,642 patches |
|---|--:|--:|
| The census alone | 0.21 to 0.23 | 0.17 to 0.18 |
| `--polygons` as GeoParquet | 1.3 to 1.5 | 0.7 to 1.1 |
| as FlatGeobuf | 2.0 to 2.4 | 1.0 to 1.5 |
| as GeoPackage | 7.5 to 8.8 | 3.4 to 4.3 |
| `gdal.Polygonize` as FlatGeobuf | 7.5 to 10.2 | 15.2 to 16.6 |
| `--links` within 300 m, 8-way, as Parquet | 1.7 to 1.9 | 2.4 to 2.7 |

Most of a GeoPackage's time is GDAL's, which one thread at a time may use. GeoParquet is written by every thread, or every worker, and is an eighth of the size.

Memory, for the synthetic `typical` map on four threads, with patches of a hectare or more. One run each.

| Cells | Polygons | Links of the forest within 300 m |
|--:|--:|--:|
| 64 M | 1.8 core-s, 217 MB | 1.3 core-s, 128 MB |
| 256 M | 6.8 core-s, 317 MB | 5.6 core-s, 232 MB |
| 1,024 M | 26 core-s, 473 MB | 22 core-s, 283 MB |

## Limits

An outline may have 5 million vertices. No request says beforehand whether one will, so that refusal comes while the job runs. It counts only the vertices
strictly inside a rectangle, which no later merge can cancel, so the verdict does not depend on the tiling. A checkerboard of 4.7 million vertices
went through a cluster in 2.3 s, and was 110 MB as a GeoPackage.

That does not bound memory: long ragged stripes could all be open at once. 0.2.0 allowed the open patches of one rectangle 100 million corners together,
which depended on where the seams lay. They are now [packed, and have no limit](bugs/metrics/n2-pairs-on-a-seam.md).

## Links

A pair is final when the rectangle holds all that is near one of its patches ([isolation](isolation.md)). That happens once for each pair, and the row is written there.
The filter needs each patch's cells as well as its true area, so those now go down the tree too. If no metric needs the other patches, the search leaves them out.

We first drew a link between its patches' first cells, which the ids give for nothing. But a gap of 100 m between two large forests then became a line of
many kilometres. So a link keeps its two nearest cells, with ties going to the first on the map.

That doubled each slot of the hash table that PROX uses too (`measuring: list the links between patches within a radius`). On Ecuador, PROX went from
1.8 to 2.3 core-seconds to 2.4 to 2.8, and on Rhode Island it took 19 MB more. The ends now lie in an array of their own, which other jobs leave empty. In five runs in turns,
PROX took 1.8 to 2.2 before this work and 1.8 to 2.4 after it on Ecuador, and 1.4 to 1.6 and 1.2 to 1.6 on Rhode Island, in the same memory.
