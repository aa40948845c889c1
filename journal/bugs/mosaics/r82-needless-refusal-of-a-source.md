# R82: two sound VRTs are refused for an unknown source

Found by a tester of [A82](a82-sources-of-a-newer-gdal.md) and [M80](m80-remark-taken-for-a-source.md). The first of those fixes caused it.

**How it shows.** With GDAL 3.6, band 1 is refused though only band 2 has a `NoDataFromMaskSource`. With any GDAL, so is a band with a hand-written `<DataSource><Name>ESA</Name></DataSource>`.

**Cause.** The check reads every band, and knows a source only by its name and by its having elements.

**Why it stayed open in 0.3.0.** No fix was tried. A82 was a wrong answer, so its fix stays.

**Settled** by [one rule for mosaics](../../mosaics.md). Only the chosen band is compared with the VRT's text, and a source must name a file.

**Test.** `test_r82_*` in `tests/regressions/sources/test_unknown_sources.py`, and one in `tests/cli/test_mosaics.py`.
