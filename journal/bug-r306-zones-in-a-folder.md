# R306: zones in a folder of tiles are refused

Noted while the refusals of other sound input were mended. It is still open.

**How it shows.** `--regions zones` says that the folder "cannot be read as regions", and advises `ogrinfo`. A VRT of the same tiles is counted.

**Cause.** Only a map may be a folder of tiles. [The guide](../docs/guide/regions.md) states this limit, but the message does not.

**Fix.** None was tried.

**Test.** `test_r306_*` in `tests/regressions/test_sound_but_refused.py`.
