# B503: a metric of patches made R's trend join the codes of any imports

Found by the independent test of the fix of S422.

**How it showed.** One file was imported with `10=1,*=2` and with `10=1,80=1,*=2`. With `what = c("lsm_c_pland", "lsm_p_area")`, `plot_trend()` drew 47.5% and 96.6%. With `lsm_c_pland` alone it refused.

**Cause.** `calculate_lsm` joins two tables with `rbind`, which keeps the attributes of the first. `unlike_classes` is one of the second.

**Fix.** The joined table takes it over. No other join in the package has such a table.

**Cost.** None.

**Test.** `test_b503_` in `tests/regressions/classes/test_codes_by_every_route.py`.
