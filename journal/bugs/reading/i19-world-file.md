# I19: a damaged world file was not an error

Found by an outside reviewer of 0.2.0.

**How it showed.** With a shortened `.tfw`, a map had 12 ha for 10,800.

**Cause.** GDAL passes over a world file that it cannot understand, and we checked nothing of it.

**Fix.** It must have six numbers that give the cells a size. That holds for the world files of PNG, JPEG and others too. A cut within the last number cannot be seen.

**Tests.** `test_a_world_file_needs_six_numbers` in `tests/cli/test_damaged_sources.py`.

**Cost.** None.

**Second reader.** Cut the world files of seven kinds of map. Those named `.jpegw`, `.jp2w`, `.gifw` and `.bmpw` were passed over (F6).

**Mended since.** F6: `.jpegw`, `.jp2w` and other long endings were not on our list. They are now. The test is in
`tests/regressions/sources/test_more_sources.py`.
