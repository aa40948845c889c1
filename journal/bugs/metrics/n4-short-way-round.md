# N4: `enn` went the long way round

Found by an outside reviewer of 0.2.0.

**How it showed.** Two islands at 179.75° E and 179.15° W, on a map that does not wrap, were 8,494 km apart for 76.

**Cause.** The ruler stopped growing at half a turn, and left the short way to a search that ran only if the map wrapped.

**Fix.** `Ruler::cols_apart` takes the short way on any map in degrees, with the true turn in place of the map's width. `enn`, `prox`, `simi`, `connect`
and links all ask it. So does a map that wraps, but is a fraction of a column short of 360° or over it. A link across the gap is drawn the short way too.

**Tests.** `test_n4_*`, and the "nearly wrapping" maps of `tests/cluster/test_distances.py`. Its oracle has none of our code, whereas `verify` shared this mistake.

**Cost.** See [K11](k11-nearest-on-the-ellipsoid.md). The table of links of such a map has two more entries in its metadata.

**Second reader.** `enn` and links matched PROJ on random maps up to 500° wide, some mirrored, upside down or in a window. At 720° they still went the long way (M5).
