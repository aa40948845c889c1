# H312: three good disks of five stay down if one holds forgotten entries

Found by the independent test of the control nodes' fixes.

**How it showed.** A, C and D go on without the store. C returns on an old disk, and confirms a job with B and E. Then A, B and E run. They answered 503 for all the 120 s that we waited, while A stood aside again and again.
They serve if C keeps its disk, or if D runs too.

**Cause.** `speaks_for_a_majority` counts only the node itself and those that stand behind, which is two of five. E is sound and current, so it never stands aside or lends B its vote.

**Fix.** Once those that run and those that stand behind are a majority, a current node stands behind too, and so lends its vote. That is as safe: nothing was seen by all while the first stood behind, and nothing can be while the lender does.

**Test.** `test_h312_` in `tests/regressions/ledger/test_three_good_disks_of_five.py`.

**Cost.** A current node stands behind for a while, at a time when the ledger has no quorum anyway. That was not timed.
