# W106: The page sent cells to years that have another grid

**Found by** the independent test of the page.

**How it showed.** A window's trend went from 42.08% to 48.29% between a map and a cut of the same map. The slider moved the window in the same way.

**Cause.** The form holds a window in cells, and shapes in the CRS `map`. Both went unchanged to every year.

**Fix.** `form/same_place.ts` restates a request for other grids. A window becomes a `bbox` if the years share a CRS and all hold it. Otherwise it becomes a polygon, of which the program says when it lies partly off a map.
Shapes get the WKT of the year on which they were drawn. The trend and the slider both use this, and sliding back gives the first request again.

Python and R count arrays one by one, so the program cannot compare their grids. They now refuse a `window` or a `grid` if the results show two.

**Other ways.** Always sending a polygon needs no layouts. But it cannot be combined with regions, and would make the usual series, on one grid, place polygons for nothing.

**Test.** The tests named W106 in `web/tests/years.spec.ts`, on a cut, on finer cells and in another CRS.

**Cost.** A trend first fetches each year's layout, once.
