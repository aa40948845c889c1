# S21: GDAL and PROJ handle a stranger's bytes inside a node (open)

An outside reviewer of 0.2.0 named this as the common cause of S1, S2, S6, S9 and S11.

**How it shows.** Each of those was mended by a check before the library sees the bytes. A tester then got past three of the checks: X1, X2 and X5. Those are mended too.

**Not mended.** The cure is a child process with limits on memory and time, without files or a network, that a cancel ends. There was no time to build it, and it was not begun.

**Test.** `test_s21_` in `tests/regressions`, which is expected to fail. It shows only that the nodes load GDAL for an upload.
