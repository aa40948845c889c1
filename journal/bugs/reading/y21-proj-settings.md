# Y21: sandboxes ignored `PROJ_AUX_DB`

Found by a tester who attacked [the fix of S21](../security/s21-libraries-in-the-node.md), which had caused it.

**How it showed.** With an operator's own transformation, a cluster placed polygons metres from where `run` did.

**Cause.** The variable was not on the sandbox's list.

**Fix.** A sandbox gets every `PROJ_*` but `PROJ_NETWORK*`, and may read those databases.

**Test.** `test_y21_` in `tests/regressions`.

**Cost.** None. A node still fetches no grids, as a sandbox reaches no host.

**Second reader.** With `PROJ_AUX_DB` naming a symbolic link into another folder, a busy cluster placed a polygon as `run` did.
