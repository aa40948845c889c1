# L50: a decoded array lost a class that equals its file's no-data value

Found by a tester of the fix of [T56](t56-encoded-fill-value.md), which caused it.

**How it showed.** After `masked=True` and `array -= 1`, class 0 was left out in silence.

**Cause.** Any cell that held the encoded fill value was taken for no-data.

**Fix.** That holds only for integers, and since [Q50](q50-decoded-array-with-new-integers.md) only for some. Floats that were decoded from integers keep the class. For other floats nothing shows which is meant, so `nodata=` must say.

**Tests.** `test_l50_*`.

**Cost.** An array from a file of floats with a mask is refused if its hidden cells were filled in place.

**Attacked.** A tester tried 22 ways to open and edit an array. New integer classes in a decoded array still lost one in silence (Q50).
