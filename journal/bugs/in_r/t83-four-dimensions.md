# T83: R mixed up the cells of a cropped stars map with four dimensions

A tester of the clients saw it as a lead.

**How it showed.** A crop of 3 by 2 cells was counted as 4 by 3, in the wrong place, with values recycled from other layers.

**Cause.** terra's conversion of more than three dimensions ignores where a crop begins.

**Fix.** The package takes such a map apart along its last dimension, and gives terra the slices.

**Test.** `test_t83_` in `tests/regressions/in_r/test_r_objects.py`.

**Cost.** None.

**Attacked** by a tester: maps with two attributes, dates, repeated labels or a part of the last dimension were counted rightly.
One whose third dimension has one value still ends in an error of R's own, and `adrop()` mends it.
