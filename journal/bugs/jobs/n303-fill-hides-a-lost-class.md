# N303: with any `--fill`, `change` takes a class that is no-data in the other file

Found by the independent test of the core.

**How it showed.** Two files have the same cells, a quarter of them water, 0. The later one declares 0 as no-data. `change` refuses them, and so it does their imports. With `--fill none`, `--before-fill none` or `--fill 255` it reports all the water as gone to no-data, with no warning. `--fill none` is what a user gives when 0 is a class. Without any option, a lake of 900 cells in a million passes too, which only the journal of U102 admits.

**Cause.** `codes_of` (src/census/same_codes.cpp) takes a file's classes from the sample for fill, and `open_and_ask_about_fill` (src/cli/raster_options.cpp) takes no sample once fill is settled. Checking the finished transitions would need no sample.

**Fix.** The two files of a change are always watched, and their classes are compared again when the cells have been read ([N210](n210-rare-codes-in-a-change.md)).
`--fill 255` also counted as stating the map's no-data, which excused the conflict. Now the user must have stated both maps'.

**Cost.** With `--fill`, a change reads the sample that it reads without.

**Tests.** `tests/cluster/test_same_codes.py`, and `test_n303_*` in `tests/regressions/classes/test_no_data_of_two_dates.py`.
