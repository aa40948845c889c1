# A12: `focal` took nine times the map's size in memory, on a GeoTIFF in strips

Found by an outside reviewer of 0.2.0.

**How it showed.** For 100,000 x 3,072 cells on 3 threads, `focal` took 2.7 GB, and 80 MB when the file was tiled. Under a limit it aborted.

**Cause.** A tile was the map's whole width by 1,024 rows, and `focal` kept two arrays of floats of that size.

**Fix.** No pass reads more than 32,768 columns at once, so its memory no longer follows the map's width. `focal` computes and writes such a tile in
parts. Lack of memory is now an error with status 1 ([A9](../outputs/a9-outputs-together.md)).

The offsets of a raster's tiles within one part had 32 bits, and nothing checked them. They now have 64. The bytes that are stored are the same.

**Tests.** `test_a12_*` in `tests/regressions`, `tests/cli/test_wide_strips.py`, and `Outputs.ATileMayLieMoreThanFourGibibytesIntoItsPart`.

**Cost.** A strip of over 32,768 cells is decoded once for each part of it.

**Second reader.** Compared `focal` on strips of 70,000 cells with 0.2.0 on tiles, also with a stride and a window. The cells were equal.
