# N207: `of_class=False` mapped the whole landscape's metric

**Found by** the independent test of the numbers.

**How it showed.** Up to 17 patches in place of 1, on a boolean array.

**Cause.** Every option that was `False` was left out, as if it were a flag.

**Fix.** For the two options that name one class, `False` and `True` are 0 and 1.

**Test.** `tests/regressions/in_python/test_classes_of_boolean_arrays.py`.

**Cost.** None.
