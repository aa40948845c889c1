# K121: a rare class that the legend lacks got no warning

Found by the independent check of what the documents admit.

**How it showed.** With groups or a grid, 900 cells of 77 passed under `--legend worldcover`.

**Cause.** The legend was compared with the sample alone.

**Fix.** It is also compared with [the values that the job has read](../reading/k120-fill-between-the-squares.md).

**Tests.** `test_k121_*`, and `test_a_class_that_the_sample_misses_*` in tests/cli/test_fill_of_any_value.py.

**Cost.** None beyond that of K120.
