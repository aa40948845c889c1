# N202: `--min-area` dropped the patches of exactly that area

Found by the independent test of the core's numbers.

**How it showed.** With cells of 29.999999999993619 m, a table with `min_area = 0.09` lost all its patches of one cell.

**Cause.** `PatchFilter` compared areas exactly, while the sieve had a tolerance of its own.

**Fix.** Both use `is_at_least` in `grid/cell_size.h`. See [N201](n201-last-digits.md).

**Tests.** `tests/cli/test_last_digits.py`, and `test_n202_` in `tests/regressions`.

**Cost.** None.
