# N208: a scattered region that lay half off the map was `ok`

Found by the independent test of the core's numbers.

**How it showed.** A farm of two small parcels, 9 km apart, had the status `ok` and no warning, though one parcel was off the map.

**Cause.** The share was estimated from 32 by 32 points over the region's box. A thin or scattered region held few of them, or none.

**Fix.** Each polygon is clipped to the map, and the areas are compared. Where the way into the map's cells is not affine, the polygon is first cut into quarters until it is.
Areas in degrees are weighed by latitude, as those of buffers were. Sampling each polygon's own box was not chosen, since that still misses a thin frame.

**Tests.** `tests/cli/test_partly_off.py` compares 180 farms, corridors and frames in three CRSs with Shapely. Before, over a third had the wrong status. See also `test_n208_` in `tests/regressions`.

**Cost.** None: 30,000 triangles along a map's edge took 1.3 core-seconds either way.
