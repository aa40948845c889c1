# K101: a 0 beside three classes of a product was counted

Found by the independent check of what the documents admit.

**How it showed.** WorldCover's 10, 30 and 40 with specks of 0 gave a class 0.

**Cause.** The question borrowed the threshold for suggesting a legend, which is four classes.

**Fix.** [One rule for any value](../../fill.md#one-rule-for-any-value). Three codes of a product are enough, and two if the 0 lies as clouds do.

**What else was tried.** Passing round numbers such as 10, 20 and 30: those are WorldCover's commonest classes. Asking beside any two codes of a product: 0, 7 and 20 fit CORINE by chance, as do many maps of the suite.

**Tests.** `test_k101_*`, and `test_a_0_inland_*` and `test_a_hole_of_0_*` in tests/cli/test_fill_of_any_value.py.

**Cost.** A map whose own classes are 0, 10, 20 and 30 needs `--fill none`.
