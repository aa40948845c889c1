# O502: on one machine, the way back to 0.3.0 lacked a step

Found by the independent test of the operator's tools.

**How it showed.** After a `cluster up` of this release, 0.3.0 refused `ledger restore`, `take-over` and `cluster up`, as `config/control-0.json` had an unknown name. Nothing was lost.

**Cause.** `cluster up` rewrites `config/` with every setting, and a node refuses one that it does not know. The manual said to restore the ledger, but not to keep those files.

**Fix.** [The manual](../../../docs/operations/operations.md#upgrading) now has all the steps. The program is unchanged: it would have to know which settings each earlier release lacks.

**Test.** `tests/regressions/upgrades/test_way_back.py` follows those steps with the real 0.3.0. Since only the manual changed, it passes on the earlier program too.

**Cost.** None.
