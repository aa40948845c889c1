# E102: a mask's undeclared fill was kept by an open range

Found by the independent test of edits.

**How it showed.** `dem.tif:..<500` kept the half of a mask that was -9999.

**Cause.** Every mask was opened as if with `--fill none`.

**Fix.** A mask gets the question of a map, for each value that an open range or the default rule would keep. A rule that names the value, or has both ends, is the answer.

**Tests.** `test_e102_*`, and `test_a_masks_fill_*` in tests/cli/test_every_role.py.

**Cost.** A mask is sampled as a map is.
