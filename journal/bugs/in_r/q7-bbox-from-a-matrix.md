# Q7: R ignored the names of a bbox that was a row of a matrix

Found by a tester of the fixes.

**How it showed.** It gave 7,200 ha for 900. This was a hole in the fix of I9.

**Cause.** A matrix has no `names`.

**Fix.** A single row or column becomes a named vector first.

**Tests.** `test_q7_...` in `tests/regressions/clients/test_client_corners.py`.

**Cost.** None.

**Second reader.** A data frame, a table, a list and sp's matrix were read right. Two corners in columns named X and Y were misread (T3).
