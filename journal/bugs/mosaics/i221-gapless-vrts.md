# I221: a resampled VRT without a no-data value was refused though it had no gap

It was a known cost of [the rule for mosaics](../../mosaics.md).

**How it showed.** `gdal_translate -tr 60 60 land.tif half.vrt` needed `--nodata none`.

**Cause.** Any computed VRT was taken to have gaps.

**Fix.** It passes if its members hide no cell, hold the parts that it takes from them, and together cover it. A warp must stay within one CRS.

**What else was tried.** The first form counted a cell as covered if its middle was. Beneath a finer VRT that brought back [the slivers](i81-slivers-beneath-a-finer-vrt.md), so there a member must cover the whole cell.

**Tests.** tests/cli/test_gapless_vrts.py.

**Cost.** The source of such a warp is opened once more.
