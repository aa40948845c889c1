# B73: `restore --from-disk` named a disk that was no better

Found by a tester, in an attack on the fix of D21.

**How it showed.** With another number of control nodes in the files, the refusal said that a disk "had more" which lagged just as much.

**Cause.** Marks of a cluster of another size give every node the highest one.

**Fix.** The refusal then names no disk.

**Test.** `test_b73_` in `tests/regressions/store/test_moved_and_resized.py`. It fails without the fix, which cost nothing.

**Attacked.** A tester read the change and ran its test. The disk is still refused, and only the advice differs.
