# N305: a mask cannot keep the class 0 that its import made

Found by the independent test of the core.

**How it showed.** A map whose no-data value is 0, as WorldCover's is, is imported with `--reclass '10=1,*=0'`. `--mask forest:0` is refused: "names 0, but that is its no-data value, and such cells are never kept". That is untrue, and the advice, `gdal_translate`, does not apply to an imported map. A job is accepted and then fails. 7bab56d9 gave the right cells.

**Cause.** `heed_the_mask` (src/analyses/open_inputs.cpp) compares the rule with the source's no-data values, and does not ask whether the import made that code, as `check_codes_of_edits` does. Admission does not run it.

**Fix.** The check moved to `check_codes_of_mask`, which knows what the import made, and which a cluster asks before it accepts a job.

**Cost.** None.

**Tests.** `tests/cluster/test_same_codes.py`, and `test_n305_*` in `tests/regressions/classes/test_masks_with_a_new_zero.py`.
