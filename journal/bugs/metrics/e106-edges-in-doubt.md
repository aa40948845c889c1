# E106: edits and barriers across the antimeridian went the long way

Found by the independent test of edits.

**How it showed.** A box from 179.9 to -179.9 changed 886 million ha, where half a million were meant. A road on Fiji cut nothing. Regions got the same wrong cells, with a warning.

**Cause.** Only the outer rings of regions in degrees were looked at.

**Fix.** `Plane::has_edge_in_doubt` judges every ring and line, in degrees and in cylindrical projections. Such a shape is refused, and the message says how to write either meaning.
Rings that are traced from a raster of zones mean what they say, so their long edges are cut first.

**What else was considered.** Taking the short way would guess, and would change boxes that GeoJSON defines as wide.

**Tests.** `tests/cluster/test_shapes_in_doubt.py`, with Natural Earth's countries as sound input.

**Cost.** A box from -170 to 170 now needs a vertex in the middle of its long sides. Regions that an earlier release placed keep their warning.
