# I108: a folder with a half-downloaded tile gave half a map

Found by the independent test of the inputs.

**How it showed.** With `south.tif.part`, the area was 1,800 ha for 3,600, beside a warning.

**Cause.** Such a file was skipped as a README is.

**Fix.** A skipped file is refused if its name shows a tile, an archive, a download or another raster, or on a disk if it begins as a TIFF does, unless that tile is there whole.

**Tests.** `test_i108_*`, and `test_a_tile_under_another_name_*` in tests/cli/test_nothing_dropped.py.

**Cost.** An archive of all tiles must be moved out of the folder into which it was unpacked.
