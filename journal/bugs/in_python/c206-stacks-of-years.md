# C206: Years that were only opened and stacked were refused

**Found by** the independent test of the clients' fixes.

**How it showed.** "The array was computed from a map", for the second year. The fixes of C103 and C105 caused it.

**Cause.** A stack names its first year's file, and each year was held against that.

**Fix.** If an array has more layers than its file, its first layer stands for it. A whole array without coordinates is refused only if it is its file turned over.

**Test.** `tests/cli/test_computed_arrays.py`.

**Cost.** One later year that is picked out of such a stack, and has no gaps, is still asked about.
