# I230: `gdal_translate -mask none` did not unmask a file

Caused by the fix of [I311](../mosaics/i311-masks-beneath-a-vrt.md), and noted by its author.

**How it showed.** The VRT's masked cells were left out in silence, or it was refused if it resampled.

**Cause.** A VRT that was told to drop a mask and one that lost it both say nothing of it.

**Fix.** `gdal_translate` keeps a mask band unless told not to, and only it copies the item `INTERLEAVE` (GDAL 3.6.2 and 3.12.3). So a VRT of one file with that item and no mask is unmasked. An alpha band always holds, since `-b 1` drops that unasked.

**Test.** `test_a_vrt_unmasks_a_file_*` in tests/cli/test_sound_vrts.py.

**Cost.** If a file got its mask after `gdal_translate` made its VRT, the VRT ignored the mask, since the two VRTs have the same bytes. That is [I414](../mosaics/i414-vrt-without-its-mask.md), whose fix asks about both: `--nodata none` now unmasks.
