# N302: `change` compares imports with different thresholds or exchanged codes

Found by the independent test of the core.

**How it showed.** One map of tree cover is imported with `..<30=0,*=1` and with `..<50=0,*=1`. `change` reports 140,236 of 480,000 cells as lost forest, with no warning. With `..30` and `..50` it refuses. Also accepted: `..<30=0,*=1` beside `50..=1,*=0`; `10=1,*=0` beside `10=0,*=1`; and `10=1,20=2,*=0` beside `10=2,20=1,*=0`.

**Cause.** `check_rules_of_imports` (src/census/same_codes.cpp) compares only rules that agree on some named value, without `*`. It probes only the ends of ranges, and `..<50` does not hold 50, nor `..<30` 30, so the stretch that both send to 0 is missed. Rules that name the very same codes and agree on none pass as two products.

**Fix.** Rules are also taken to be for one product if both are thresholds, or if they name the very same values.

**Cost.** Two products with such rules need the confirmation that the message gives.

**Tests.** `tests/cluster/test_same_codes.py`, and `test_n302_*` in `tests/regressions/classes/test_imports_with_two_thresholds.py`.
