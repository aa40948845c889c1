# C204: A class named "No data" was counted in a masked or warped array

**Found by** the independent test of the clients' fixes.

**How it showed.** 50 ha for 30.

**Cause.** Names were read only for an array that still named a plain file.

**Fix.** They are also read from beneath a warp, and from the file of the array that this one came from. That array must still be in memory, and this one must still have its classes.
After a clip, any opened array on the same grid will do. Without one, names in the band's metadata are taken from the array's attributes. Other names are then out of reach ([C211](c210-a-later-mask.md)).

**Test.** `tests/cli/test_computed_arrays.py` and `test_origins_of_arrays.py`.

**Cost.** A computed array costs one walk over Python's objects.
