# Regions

Analysts want thousands of polygons, which may overlap, each counted as a landscape of its own.
Each region sees the map through a mask, so labelling and merging did not change. The cells are those that GDAL would choose.
That cost 1.6 times a census from cells; [chips](chips.md) later made it cheaper.

Timings are processor seconds for the 60,000 x 50,000 synthetic continent, on a shared 32-core Xeon VM
whose load stood between 80 and 270. `bench/regions.py` repeats those of one machine.

## The problem

Analysts want 3,000 districts, or 100,000 plots, each as a landscape of its own, with exactly the
cells that GDAL would burn. Regions may overlap, so one raster of region numbers cannot hold them. The
target was three times the cost of a plain census, set when a plain census labeled every cell.

## How a region is counted

Three ways were weighed. Only the last was built.

- **A windowed job for each region.** Every one of 100,000 plots would decode a block of a million
  cells. At 0.8 ms a block, going by the profile below, that alone would be 80 s.
- **Region and class as one code**, in one pass. It fails on overlaps, and on the 255 classes that the
  labeler's bytes can hold.
- **A masked source.** The map is halved as usual. At each pack, every region that reaches into it gets
  an ordinary `Surveyor` over a `CellSource` that blanks its outside, and they share the decoded blocks.
  A rectangle's summary is a list of ordinary summaries.

The labeler and the merge did not change, and core areas and true areas, written at the same time,
worked with regions at once. One thing did need thought: a core depends on polygons just beyond the
rectangle, so those are handed down the tree too.

| | Seconds | Over cells | Over graphs |
|---|--:|--:|--:|
| Plain, from graphs | 0.34 | | |
| Plain, from cells | 5.51 | | |
| 3,000 districts | 8.96 | 1.6 | 26 |
| 6 provinces | 2.78 | 0.5 | 8 |
| A grid of whole packs | 0.58 | 0.1 | 1.7 |
| 100,000 plots | 8.52 | 1.5 | 25 |
| 100 plots | 0.31 | 0.06 | 0.9 |

**The target is met against cells and missed against graphs.** A district has a million cells and a
pack sixteen million, so no district holds a whole pack, and a graph does not know where its nodes lie.
In a profile of the districts, zstd takes 24% and the scan 32%: those two alone are fourteen plain
censuses from graphs. Computing the masks takes 0.8%, and copying and clearing memory 8%. Getting near
three would take graphs of blocks of 64 cells or so, for the inside of each district. That came later:
see [chips](chips.md). The figures on this page are from before them.

I expected the report to matter, with 70 metrics for each class of each district. Asking for four saved
only 0.36 s. Its size does matter: 31 MB for the districts, and so about a gigabyte for the plots. Hence
the short default list beyond 5,000 regions, which leaves 104 MB, and entries that become text where
their region is finished and are never parsed again on the way.

The plain census took 0.307 s before regions and 0.303 s after from graphs, and 5.25 s and 5.29 s from
cells (medians of nine, alternately).

## GDAL's rule

"The centre lies inside" leaves ties open, and polygons drawn from rasters are full of ties. GDAL counts
a centre on a level edge for the polygons on both sides, turns every ring clockwise first, and decides
the rest by the last bit of its inverse geotransform. The masks follow its order of operations in
whole-map coordinates. The tests put vertices on centres, edges and corners, under four geotransforms,
and compare with `gdal_rasterize` and with `verify`. So that `verify` gets the same last bits, its
bands start at the map's western edge, however small the region.

## Who moves GeoJSON onto the map

Workers could each do it, but then all need GDAL, two versions of PROJ could give one job two borders,
and a bad polygon would be found after the 202. So the control node that takes the job does it once and
stores the result, as an upload that the job takes over; the collector needed only to be told of the new owners.
GeoJSON is parsed by our own code, and only a CRS's number reaches PROJ, because a CRS can name files.

## What went wrong

- **A polygon on the far side of the globe covered the whole map.** In an azimuthal projection the
  outline around the antipode becomes a ring around everything, and in UTM others have vertices that
  cannot be shown at all. With 240 squares all over the globe, the first version counted every cell of
  a European map twice, and refused the job on two UTM maps. Distance is now judged before projecting.
- **64 MiB of GeoJSON seemed plenty.** The benchmark's 100,000 plots of 16 vertices were refused. Jobs now
  take 320 MiB, enough for the 64 vertices of a usual buffer. That job peaks at 2 GB on the control node,
  and takes 19 s for the client on 16 workers, of which the census is 2.8. A binary body would be the cure.
- Two found by reading, before any test showed them. The node's own uploads counted towards a user's
  64, so a crash under a flood of jobs could have locked that user out for a day; they now have a
  ceiling of their own, and expire in 15 minutes. And the result was joined, and the GeoJSON freed, on
  the loop's thread, where a long pause makes a node seem dead.
