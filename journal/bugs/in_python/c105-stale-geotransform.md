# C105: A sliced array without coordinates kept its file's geotransform

**Found by** the independent test of the clients.

**How it showed.** `land[::2, ::2]` gave 15 ha for 60, with a warning.

**Cause.** Nothing updates the stored geotransform, and it was passed on whatever the array's shape.

**Fix.** If it is still the file's, and the array has another shape or is turned over, the array is refused until `cell_size` is given.
One that was computed as well no longer names its file. It is held against the file of the array that it came from, and refused if that has left the memory.

**Test.** `tests/cli/test_computed_arrays.py` and `test_origins_of_arrays.py`.

**Cost.** A new refusal, also for a slice from the corner, which is sound. So is a whole array that was masked, once its origin is gone.
