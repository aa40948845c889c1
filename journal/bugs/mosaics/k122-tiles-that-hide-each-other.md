# K122: overlapping tiles of a VRT hid each other

Found by the independent check of what the documents admit.

**How it showed.** After `gdalbuildvrt -vrtnodata 0`, the area was 2,880 ha for 3,600.

**Cause.** A tile without a no-data value of its own was taken to be opaque, though the list's value made no-data of its zeros.

**Fix.** In a list, a lower tile shows through all no-data. Where GDAL paints the tiles, an upper one is refused if it holds a value that any VRT above it leaves out.

**Tests.** `test_k122_*`, and `test_a_lower_tile_*` in tests/cli/test_nothing_dropped.py.

**Cost.** Beneath a warp, such a tile is read once more.
