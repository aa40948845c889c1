# L10: tiles that a bucket had archived became gaps

Found by a tester of the clients and their sources.

**How it showed.** Of four tiles, one was listed as GLACIER. `run s3://bucket/tiles/` counted three, without a warning, even if the fourth had been restored.

**Cause.** GDAL leaves such objects out of a listing unless it is told not to.

**Fix.** It is told. A restored tile is counted, and any other is refused by name.

**Tests.** `test_l10_*` in `tests/regressions/mosaics/test_listed_tiles.py`.

**Cost.** None.

**Second reader.** Archived a tile's side file. It was refused by name, in a set and beside a single file.
