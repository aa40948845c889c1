# S13: polygons took 50 times their text

Found by an outside reviewer of 0.2.0.

**How it showed.** 60 MiB of triangles, on a map that spans seven turns of longitude, took 3.1 GB of a control node.

**Cause.** Memory was reserved by the text alone, and not at all for a named set. A tiny ring costs far more than its text, and each polygon was copied for every turn.
Parsing also made a needless copy of each feature.

**Fix.** A named set reserves before it is read. Once polygons are parsed, and again once they are on the map, the request reserves three times what they take.
Copies for further turns may take as much as the polygons themselves and 128 MiB. In another CRS they count against the limit on added vertices.

**Tests.** The two `test_s13_` in `tests/regressions`.

**Cost.** With the default settings, a job may have about 3 million small polygons.
The reservation is an estimate: 3.9 million triangles in another CRS, just within it, took the node to 2.4 GiB in all. 11 million were refused at 1.7 GiB.
That was a hole, which is mended as [W21](w21-polygons-in-another-crs.md).
The regions of an earlier job are reserved only after they are read; they passed the limit when that job began.

**Second reader.** Tried only legal use: a million small polygons, and polygons on the edge of a world map, were accepted and done as in 0.2.0.
