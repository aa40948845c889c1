# I229: a VRT from `gdalbuildvrt -tap -tr` was refused

Found in the manual, which called it a limit.

**How it showed.** The refusal asked for `gdalwarp`.

**Cause.** GDAL fills each cell that a tile touches, so the map would gain a row or a column.

**Fix.** The check already knew those cells. The reader now leaves them out, also where a list holds that VRT. Beneath a computed VRT it cannot, and the refusal stays.
Nothing is rewritten, unlike in [E80](e80-tile-beside-the-grid-of-a-vrt.md). We had expected GDAL to stretch the other cells, but it does not.

Of 60 random VRTs, the 40 of one tile had the counts of `gdalwarp -tap`. So had 11 of two tiles. The other 9 had its total, and differed in one column, at the seam, where GDAL lets the later tile win.

**Test.** `test_tiles_that_are_resampled_to_an_aligned_grid_*` in tests/cli/test_sound_vrts.py.

**Cost.** Chunks on such an edge are read as masked ones are. Not timed.
