# V71: a bucket's replica behind the same address is not checked

What remains of [R70](r70-replica-with-the-same-times.md). Its developer named the limit, and a tester reproduced it.

**How it shows.** The cluster is stopped, and its endpoint then serves a replica that has every stamp and the same times, but lacks a map's cells. The node confirms changes there, though the manual says that it refuses an incomplete copy.
An operator who relies on that may delete the original. We used the tests' own bucket, and no real replication.

**Cause.** Such a replica answers every request as the original would after the loss of an object.

**What was tried.** No fix, as a node cannot tell the two apart. It could compare the whole store at every start, but one lost object would then stop all changes, where now only the jobs that need it fail.
The test shows why: it takes objects out of the very same bucket. So whatever passes it also refuses an original that has lost an object, at its next start. No code was written for that trade.
What is left is to let the operator ask for the comparison after such a switch.

**A second opinion.** Another developer, who was free to make starts slow, agrees. Time is not the obstacle: a comparison at every start finds the missing object, but not whether an original still has it.
Refusing would let one lost object and one restart stop every change, even the import that replaces it. And the address can be switched while the nodes run, when no start would look.
Nor does an ETag, a version id or an object of the node's own tell the two apart, since a replica may have them all.

**Fix.** `store check` and the background check now find the loss ([how](../../store-check.md)). That no node refuses such a replica is a stated limit, and the test asks for the metric and the command's list instead.

**Test.** `test_v71_` in `tests/regressions/store/test_unchecked_copies.py`.

**Cost.** The reads of [the background check](../../store-check.md). This bug added none of its own.
