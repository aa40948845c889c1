# M81: beneath `vrt://`, an unknown kind of source was still left out

Found by a tester of [A82](a82-sources-of-a-newer-gdal.md).

**How it showed.** With GDAL 3.6, `vrt://map.vrt?bands=1` lacked the tiles of a `NoDataFromMaskSource`, with no warning.

**Cause.** Such a view copies the sources that were loaded, so the VRT beneath it was never checked.

**Fix.** That VRT is opened and checked itself.

**Test.** `test_m81_` in `tests/regressions/sources/test_unknown_sources.py`.

**Cost.** The file beneath a view is opened once more.

**Attacked** by a tester: 45 names, with subdatasets, archives, URLs, nested views and a loop, were compared before and after on GDAL 3.6 and 3.10, and none hung. One sound view is now refused with 3.6: that of band 1, where only band 2 has the unknown source (R82). `VRT://` in capitals still got past the check (R81).
