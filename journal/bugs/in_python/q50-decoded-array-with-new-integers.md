# Q50: a decoded array lost a class when it was given new integers

Found by a tester of the fix of [L50](l50-decoded-array-edited.md). The fix of T56 had caused it.

**How it showed.** After `masked=True` and `.copy(data=integers)`, class 0 was left out in silence. Two siblings counted what they should not: a value that was declared with `encoded=True` for a file that has none, and the masked cells of an array that was refilled with another type.

**Cause.** Any integer that equalled the encoded fill value was taken for no-data, and any change of type for a sign that the mask was applied.

**Fix.** If the array has a file's encoding, `nodata=` must say what such an integer means. So it must for floats, if the file has another no-data value. A change of type proves a mask only in floats that rioxarray has decoded.

**Tests.** `test_q50_*`.

**Cost.** Those arrays need `nodata=`. An array of integers is refused if it has values where its file's mask hides cells.

**Attacked.** A tester ran 22 ways to open and edit an array again. It held, and none of the sound ones was newly refused, except `write_nodata(encoded=True)` on a file's integers, which now takes `nodata=`.
