# U71: a sound member that had missed a skip of terms gave up its vote

Found by a tester. The fix of [O72](o72-forgotten-elections.md) caused it, so no release has it.

**How it showed.** C's port for peers was blocked while A restarted and skipped terms. After 20 s C rejoined as a learner, which could not catch up. Then the port opened and A died. B and C refused until A was back.

**Cause.** Any log that ended before a skip was taken for one with entries of forgotten terms.

**Fix.** The early rejoin needs a sign of those (`LedgerMember::holds_forgotten_terms`): the log ends in a term that was never marked for this node, or the member answers a linearizable read without the leader's term.
Any other member is restarted twice, and rejoins after 140 s, as it did before.

**Test.** `test_u71_` in `tests/regressions/ledger/test_forgetful_members.py`, which fails without the fix. With the tester's script, B and C served after 1.3 s.

**Cost.** A member with forgotten terms that shows neither sign, and that the comparison does not catch, is of no use for 140 s instead of 20.
A sound one still rejoined early if it had stopped in the second between an election and its mark, missed a skip, and was then left out for 20 s: [V83](v83-rejoin-after-an-unmarked-election.md).

**What was rejected.** Having a leader is no sign: a sound member that waits for a large snapshot has one, and a restarted one with forgotten terms answers nothing.
