# I224: a legend's column `Pixel` was passed over

A lead of the independent test of the inputs.

**How it showed.** With `Class` holding 1, 2, 3 and `Pixel` the map's codes, the names went to the wrong classes, without a question.

**Cause.** `Pixel` was no known title for the values.

**Fix.** It is one, so such a legend is treated like any with two columns that may hold them.

**Tests.** `test_a_legends_pixel_column_*` in tests/cli/test_files_as_saved.py.

**Cost.** A legend in which `Pixel` counts cells may be asked about.
