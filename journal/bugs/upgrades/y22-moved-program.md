# Y22: after pip had upgraded the wheel, a running node could start no sandbox

Found by a tester who attacked [the fix of S21](../security/s21-libraries-in-the-node.md), which had caused it.

**How it showed.** Imports waited and polygons got 503 until the node was restarted.

**Cause.** pip moves the running program away, and the wheel's libraries were looked for beside it.

**Fix.** A node notes the bundle's folder when it starts, and tells its sandboxes.

**Test.** `test_y22_` in `tests/regressions`.

**Cost.** None. If a new package lacks a library that the old program links, that node still needs its restart first. It says so, and its jobs wait.
