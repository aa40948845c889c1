# N201: a focal radius gave another window if a cell's sides differed in their last digit

Found by the independent test of the core's numbers.

**How it showed.** After any step in terra, `focal_map(land, "ta", radius = "1500m")` gave 794.2 ha in place of 622.5.

**Cause.** terra computes a cell's size from the corners. `focal` chose between its rounded circle and the circle on the ground by `width_m == height_m`.

**Fix.** `has_square_cells` decides, with the tolerance that the warning about rounding already had. A search for other decisions that hang on a size found two more.
A length of exactly n and a half cells was rounded either way. And the ruler kept ties between distances only if the sides agreed to 12 digits.
Both now use `size_rounding` in `grid/cell_size.h`, a part in a billion, as does [N202](n202-least-area.md).

**Not done.** Tidying the size when a map is read would change the grid keys and prepared sums of stored maps.
`SizeMetrics` still compares the sides exactly. That only chooses between two formulas that agree, which the test shows for every metric.

**Tests.** `tests/cli/test_last_digits.py`, and `test_n201_` in `tests/regressions`.

**Cost.** None.
