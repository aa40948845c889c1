# R55: a copy of the store that lacks a part of a result or an upload passes (open)

Left by the fix of [G21](bug-g21-incomplete-copy.md) and that of [O54](bug-o54-copy-without-uploads.md).

**How it showed.** The copy had a result's folder without its head, or a pending import's side file without the map. The cluster took it.

**Cause.** Only their folders are looked for.

**Why it is open.** Reading the head of each of millions of results would keep the cluster from starting for hours. The bytes charged for an upload include repeated pieces, so they cannot be compared with its files.
The files that the import names could be, but then a user who had left one out would make a whole copy seem incomplete. No mend was tried.

**Test.** `test_r55_` in `tests/regressions/test_unchecked_copies.py`.
