# F23: an output removed its own map's mask

Found by a second reader of [U16](../reading/u16-side-files-in-another-case.md).

**How it showed.** `run Land.tif --labels land.tif --overwrite` removed `land.tif.msk`.

**Cause and fix.** We compared the outputs with the name that GDAL asked for. We now compare them with the file that is read.

**Tests.** `test_f23_*` in `tests/regressions/reading/test_reading_corners.py`.

**Cost.** None.

**Second reader.** Outputs that would replace a `.prj`, or a tile's side file in another case, were refused.
