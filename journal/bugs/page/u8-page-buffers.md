# U8: the page's buffers were not those of `--radii`

Found by a tester of the clients.

**How it showed.** The same points and radii gave 10,278 cells on the page and 10,284 in `run`. In Web Mercator they gave 82,648 and 31,417.

**Cause.** The page sent polygons of 256 corners, drawn on the ground, where every other client sends the points.

**Fix.** It sends the points and the radii. Its own circles only show where the buffers will be.

**Tests.** `test_u8_*`.

**Cost.** On a projected map, the page's radii are now distances on the map, as everywhere else. So such results change.

**Second reader.** Tried points with heights, numbers or repeats for names, CSV files, a point off the map, new radii, a reload, and polygons after points. Where compared, the cells were those of `run`.
