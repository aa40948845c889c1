# I80: an aligned VRT without a no-data value is refused beneath one that resamples it

What is left of [F82](f82-last-cell-of-a-coarser-vrt.md).

**How it shows.** `gdalbuildvrt -tap` moves the bounds outwards. If that VRT has no no-data value, a second VRT that resamples it is refused for its gaps. Version 0.2.0 counted it.

**Cause.** Since [E80](e80-tile-beside-the-grid-of-a-vrt.md), a row or column that the tiles barely touch is a gap. Beneath a VRT that resamples, we cannot tell where gaps end up.

**Why it stayed open in 0.3.0.** To fill those cells again would bring back E80's wrong answer. The refusal's advice, `-vrtnodata`, works.

**Settled** by [one rule for mosaics](../../mosaics.md). This is a limit now. Every computed VRT needs a no-data value, and this one is refused even then, since GDAL would add a column. `gdalwarp -tap` works.

**Test.** `test_a_mosaic_that_was_resampled_to_an_aligned_grid_*` in `tests/cli/test_mosaics.py`.

**Cost.** Such a chain of VRTs must be made again with `gdalwarp`. The aligned VRT itself is counted since [I229](i229-aligned-vrt.md).
