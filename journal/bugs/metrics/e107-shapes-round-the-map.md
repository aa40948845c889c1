# E107: barriers that all missed the map were accepted

Found by the independent test of edits.

**How it showed.** A road that bends round a corner of the map gave the census without barriers.

**Cause.** Only the boxes of lines and polygons were compared with the map.

**Fix.** Each segment is, with its line's width. A polygon also counts if it holds the map.

**Tests.** `tests/cluster/test_shapes_in_doubt.py`.

**Cost.** The search ends at the first shape on the map.
