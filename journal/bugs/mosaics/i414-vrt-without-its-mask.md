# I414: masked cells were counted through a VRT that was made without `-mask none`

Found by the independent test of the fixes to inputs. The fix of [I230](../reading/i230-mask-none.md) caused it.

**How it showed.** 10,000 cells were counted for 8,400, in silence. Either `gdal_translate` had made the VRT before the file got its mask, or it had been given `-b 1 -b mask`.

**Cause.** Any VRT from `gdal_translate` without its file's mask band was taken to have dropped it on purpose. But one that is older than the mask has the same bytes as one from `-mask none`.

**Fix.** Such a VRT is refused if a masked cell would count, by one check for lists and computed VRTs (`check_gaps_stay_out`). `--nodata none` counts those cells, and the file itself leaves them out.

**What else was tried.** Both guesses: keeping the mask was I230, and dropping it was this bug. The files' times were not tried, since a copy changes them.

**Cost.** A VRT that was made with `-mask none` now needs `--nodata none`, or a GeoTIFF in its place. If no masked cell counts, the part of the file that the VRT shows is read once more. Other VRTs are read as before.

**Test.** `test_i414_*` in tests/cli/test_vrts_without_their_mask.py.
