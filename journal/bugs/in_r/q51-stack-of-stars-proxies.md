# Q51: R failed on a stars proxy that stacks files

Found by a tester of the fix of [T58](t58-stars-proxy.md), which caused it.

**How it showed.** `census(read_stars(files, along = "year", proxy = TRUE))` stopped with "NA/NaN argument".

**Cause.** Such a proxy counted as changed, so stars read it. terra fails on a result whose third dimension is not called `band`.

**Fix.** A stack of whole files is read from those files. In a changed stack, or one in memory (Q56), the third dimension is renamed.

**Tests.** `test_q51_*`.

**Cost.** None.

**Attacked.** A tester ran the proxies again, and a stack of files of two bands. It held. The same stack in memory still failed (Q56).

**Attacked again.** A tester tried seven stars objects in memory, among them a cropped stack and one with dates. It held.
