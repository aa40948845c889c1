# Edits, barriers and masks

## The problem

We tried 0.3.0 as a planner would. A census took 0.2 s, and preparing its input with GDAL took 16 to 93 s on six cores. The obvious way to burn in roads also
gave a mesh size 117 times too large: `gdal_rasterize` draws thin lines, through which 8-way patches pass. Even `-at` leaked where a line ran from corner to corner.

## Which cells a line takes

| Option | Verdict |
|---|---|
| Bresenham's line, or GDAL's `-at` | Both leak, as measured above. |
| Buffer each line into a polygon, and take the centres | Not built. A thin buffer holds no centre, and GEOS would have to buffer millions of lines. |
| Every closed square that the line meets, in doubles | Not built. A vertex that is meant to lie on a corner arrives a last bit beside it, so the cells would depend on the map's origin. |
| **The same in whole numbers** | Chosen. Vertices are rounded to 2^-24 of a cell, and crossings are divided in 128 bits. |

Two diagonal neighbours on opposite sides of a line cannot both be free: the way between their centres lies within their two closed squares, and the line crosses it.
We first meant to round to 2^-16. By a rough count, that would put one crossing in 65,000 on the other side of a corner from where GEOS has it. 2^-24 is still 100 times the noise of a geotransform.

A width is a distance to the closed square, in the size of the cells of the row in hand. So it needs no projection, and no tiling can change it.
A barrier's polygon gets its rings as lines *before* it is projected. Afterwards it may have been cut into tiles, and the cuts would become barriers.

## How shapes reach the workers

| Option | For | Against |
|---|---|---|
| Each task gets its own subset, as with regions | The fewest bytes. | Moving windows, cores and a mapping unit read beyond their task, and `rank` reads anywhere. A missing line would be a silent wrong answer. |
| An object of their own in the job's upload | Read once by each worker. | The ledger, the collector, the proof and the store's check would each need to know of it. A query has no store. |
| **A tail of the request** | A long request is already stored, proven, kept and checked. A task cannot have one without the other. | A query sends all of it with each task. |

Only the last was built. A job's tail of over 64 KiB stays in the store, and each worker reads and indexes it once.
The request holds a hash of shapes that were sent, and ends with the versions of its sets and its mask. So whatever is remembered by request is keyed by them too.
Remembered summaries need no key for edits at all: the source simply does not vouch for a rectangle that a shape may touch.

## A mask in another CRS

Workers may not call PROJ. The control node has it move 4 x 4 points of each of up to 64 x 64 panels, and workers evaluate cubics. `verify` moves every centre with PROJ.
Bilinear panels, as in `gdalwarp`, would need thousands of times the points for the same error. A CRS that tears within the map is refused, where the placer of polygons would cope.

Zones are traced into polygons instead, which cost a hundred lines and works wherever regions do. It is slow for a large raster, and is no use for an imported map.

## A minimum mapping unit

A patch of under K cells lies within K cells of any of its own, so a margin of K would do. But K is 2,500 for CORINE's 25 ha at 10 m, which is more than a tile.
So a tile has no margin, and only the small pieces on its rim are followed outwards. The largest neighbour needs whole sizes, and so [the patch tree](patch-tree.md).

## Results

`bench/edits.py --workers 4` on 32 quiet cores, with an imported synthetic map of 2.5 billion cells. Each figure is the range of three runs with new shapes, in seconds, from a GeoJSON file to the printed result.
The first answer of each was the same as from the GeoTIFF. 0.3.0 has none of these options, so nothing was run in turns with it.

| | Target | `run` | Python | A local cluster |
|---|--:|--:|--:|--:|
| The unchanged map | | 0.05 to 0.06 | 0.04 to 0.05 | 0.09 to 0.11 |
| After 200 parcels | 0.1, **missed** | 0.36 to 0.37 | 0.34 to 0.38 | 0.68 to 0.83 |
| After one road | 0.1, **missed** | 0.19 to 0.24 | 0.17 to 0.21 | 0.20 to 0.26 |
| `mesh_cbc` of 289 districts, with 100,000 segments | 2 | 1.36 to 1.49 | 1.41 to 1.60 | **4.67 to 5.00** |
| 2,000 candidates, with three metrics | 2 | 1.20 to 1.47 | 1.58 to 1.75 | **2.96 to 3.13** |
| The patches at 10,000 points | 0.3, **missed** | 1.79 to 1.87 | 1.67 to 1.82 | 3.06 to 3.25 |
| A mapping unit of 0.5 ha | 3 | 0.69 to 0.70 | 0.60 to 0.63 | not timed |
| The same, filled from neighbours | 3, **missed** | 10.9 to 11.1 | 10.4 to 10.6 | not timed |
| A mask on the same grid | 3 | 0.60 to 0.64 | 0.56 to 0.62 | not timed |

The run reached its time limit before the cluster's last three rows.

- A new process remembers nothing, so `run` labels all of each pack that an edit touches: 5.4 core-seconds for the parcels. Loading GDAL to read the file takes about 0.1 s by itself.
  The cluster's workers took 2.2 core-seconds, and we have not found where the rest of its wait goes.
- The points took 31 core-seconds. A fold does not say where its patches lie, so every pack with a point is labeled, and each tile with one a second time.
- With neighbours, every small patch is walked cell by cell, and each thread rebuilds the tree of the packs around its own. That is 225 core-seconds, against 16 with a fixed fill.

Some 1,100 random jobs, with mixes of these options on thin, rotated and world-wide maps, gave the same from `verify`, a GeoTIFF and an imported folder.
Saving the files of shapes as people do found one silent loss: in CSV and GeoJSON, GDAL takes a geometry that it cannot parse for none at all. Such a feature is now refused.

## Zones from an imported map

The control node traces each class with the code that outlines patches, and keeps the polygons for the next request. A rectangle for each run would be simpler, but
in another CRS their shared sides part, and cells fall between them. At first a bare name meant a map if no set had it. Any analyst could then change everybody's zones by storing a set of that name, so maps are written `map:NAME`.
