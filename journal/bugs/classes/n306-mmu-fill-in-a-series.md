# N306: `--mmu-fill CLASS` is taken on maps that name that class differently

Found by the independent test of the core.

**How it showed.** 2 is crop in one year and forest in the next. `--reclass 3=2` on both is refused, but `--mmu 9cells --mmu-fill 2` turns small patches into crop in one year and into forest in the other.

**Cause.** `options_with_classes` (src/census/same_codes.cpp) lacks `mmu_fill`, which names a class if it is a number.

**Fix.** A fill that is a class counts as an option that names classes.

**Cost.** None.

**Tests.** `tests/cluster/test_same_codes.py`, and `test_n306_*` in `tests/regressions/classes/test_mapping_units_in_a_series.py`.
