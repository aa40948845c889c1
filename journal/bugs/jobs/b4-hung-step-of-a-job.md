# B4: on the only control node, a job's own call to the store that hung was never begun again

Found by a tester of the fixes. Its other half, the collector, is [D5](d5-hung-calls.md).

**How it showed.** One read of a long request hung, and the job waited for its deadline beside a sound store.

**Cause.** Reading the request, and writing and checking the result, were only reported as hanging, so that another node would take over.

**Fix.** They are begun again on another thread after 30 s, and then every 45 s, as tasks are. The first to end counts.

**Test.** `test_b4_` in `tests/regressions/ledger/test_cut_off_repairs.py`. The fix cost nothing.
