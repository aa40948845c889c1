# N206: Python's `Result.metrics` looked only at the first region

**Found by** the independent test of the numbers.

**How it showed.** With an empty first region, the list lacked the classes' metrics. For a focal map it raised `KeyError`.

**Cause.** It read the first class and the landscape of the first entry, which may have neither.

**Fix.** It falls back on `run.absent_class`, and raises `BadInput` where there is no landscape.

**Test.** `tests/regressions/in_python/test_metrics_of_python_results.py`.

**Cost.** None.
