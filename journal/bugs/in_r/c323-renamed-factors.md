# C323: A renamed stars factor got wrong classes after a flip

**Found by** the independent test of the fix of [C207](c207-stacks-in-stars.md).

**How it showed.** After `setNames()` and `st_flip()`, the classes 1, 2 and 9 were counted as 1, 26 and 51.

**Cause.** stars leaves only the positions of the levels, as integers. The file's name was the one sign of that which R looked for.

**Fix.** We had thought that such a map equals one from a matrix. It does not: it keeps the size of its file's blocks. So integers from 1 are asked about under any name, also those of a proxy.
A factor of that name and cell size in a variable gives cause too. At first, numbers of that name cleared the map. An independent test showed that they may be derived from the factor (C411), so they no longer do. A new name no longer confirms anything; `x * 1` does.

**What else was tried.** `st_warp()` drops the size of the blocks, and leaves `point` unknown. But so do `st_set_dimensions()` and maps from tables, so that is no sign. See [C216](c216-steps-that-leave-no-sign.md).

**Test.** `test_c323_` and `tests/regressions/in_r/test_steps_in_stars.py`.

**Cost.** Sound integers that were computed from a file's map, as by `st_apply(x, 1:2, which.max)`, are asked about too. Not timed.
