# A82: an older GDAL left out the sources that it did not know

Found by a tester of [C80](c80-arguments-of-a-pixel-function.md).

**How it showed.** With GDAL 3.6, a VRT whose tiles are each a `NoDataFromMaskSource`, as GDAL 3.9 can write, counted no cell and was not refused.

**Cause.** GDAL skips an element that it does not know, and we looked only at what it had loaded.

**Fix.** The VRT's own text is compared with that, at any depth. If a kind of source is missing, the map is refused, with the advice to use a newer GDAL.

**Test.** `test_a82_*` in `tests/regressions/mosaics/test_tiles_off_the_grid.py`.

**Cost.** Each VRT is read once more. It is refused even if that source is in another band.

**Attacked** by a tester: some 50 maps, nearly all VRTs (nested, warped, inline, in archives, on a server), were run with two versions of GDAL, before and after, and three were imported. The test fails without the fix.
Only a hand-made `<Source>` remark or `dataSource` attribute in a band got a sound one refused (M80). Beneath `vrt://`, an unknown source is still left out (M81).
