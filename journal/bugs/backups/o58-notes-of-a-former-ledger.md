# O58: a former ledger's nodes stood aside in the names of the new ones

Found by a tester of the operator's tools.

**How it showed.** One former node could not reach the store, so its member ran on, and the two others kept writing that they stand aside. When two new nodes paused, the third believed that and went on alone.
The two woke and acknowledged a job, which was lost.

**Cause.** The fix of [C27](../ledger/c27-two-ledgers.md) trusted that such a note comes from the node that votes.

**Fix.** No proof succeeds while a note says that a node goes on alone. Each side writes first and looks second, so the notes of standing aside no longer bear on safety.
A node also does not stand aside for a member that shows another generation than the store's.

**Tests.** `test_o58_` in `tests/regressions/nodes/test_twins.py`. Both fail with the fix taken out.

**Cost.** If a node dies with such a note in the store, changes are refused until it is back, even if the others have a quorum.

**Attacked.** A tester read the change, and ran the first case again and the second test 24 times on a busy machine. It held.

**Attacked again,** with forged notes of standing aside, so that a node went on alone 38 times under load. None of 4,669 acknowledged jobs was lost or changed. By the code, a job's end is shown without a later look for the note; that was shown only for a take-over (O76).
