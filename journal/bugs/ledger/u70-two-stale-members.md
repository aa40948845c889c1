# U70: two of five members confirmed each other's stale answers

Found by a tester who attacked the fix of [O72](o72-forgotten-elections.md).

**How it showed.** Three of five control nodes were cut off, held elections and logged 150 entries. One of them came back on an old disk beside the other two, and jobs were acknowledged.
When the remaining two returned, they answered 404 for such a job for some seconds. Nothing was lost.

**Cause.** They had applied more entries than the new leader had, so etcd took them to be current and answered from their old databases. The cross-check wanted only two members to agree.

**Fix.** A majority must agree on each answer (`CrossCheck::confirm`). Every majority has a member that holds what was acknowledged. For three nodes that is two members, as before.

**Test.** `CrossChecked.TwoOfFiveThatMissedAWriteAreNotBelieved`, which fails if two are enough. The tester's script is a race with the comparison of members: it gave 404 in 2 of 4 runs before the fix, and in none of 3 after it.

**Cost.** With five control nodes each transaction takes one more round trip, which was not timed. If two are down and a third is damaged, the rest refuse what they differ on.

**What was rejected.** Comparing an answer's term with the marks leaves a window, as a node that returns has not yet read them.
