# S425: two exchanged disks stopped the cluster if the third node was behind

Found by the independent test of the later fixes.

**How it showed.** control-1 was down while jobs were acknowledged. All three then started, the other two on each other's disks. After 65 s every node still answered 503, and control-1 said "No disk holds all that was acknowledged; bring one back, or restore a backup", though two did. Exchanging the disks again brought back the jobs.

**Cause.** Since [the fix of H402](h402-exchanged-disks.md), another node's disk counts as damaged even if it holds every mark. Both stand aside, and the third cannot go on alone.

**Fix.** Such a disk still never votes. But if it is sound and holds every mark, and all other nodes stand aside, its node founds the ledger anew from it, by the same steps as from the last good disk.
It leaves a note `whole_...` beside the marks, so the third node advises no restore. A node that rejoins never removes the only voter, which has that node's address for a moment.

Two such nodes take turns, 10 s apart. With 1 s for each node they could call each other off on a starved machine, which is safe but slow.
The test then missed its minute once in 20 runs with about 15 clusters on four cores. With 20 clusters at once, 15 runs failed.
As shipped, it passed 24 runs with 8 clusters on four busy cores, in up to 40 s with its set-up, and 14 runs with 14 clusters, in up to 58 s.

**Why nothing is lost.** Each change is in the store's marks before it is confirmed, so a sound log that reaches the highest mark holds them all, whoever wrote it.
The node steps back in, announces its attempt, and compares its log with the marks once more, like a node on its own disk. So at most one goes on, and no other confirms anything meanwhile.

**Cost.** One more kind of note, which earlier releases remove. The cluster waits for about 20 s, until the third node has made way. If no node has a disk of its own to run on, all still wait for an operator.

**Test.** `test_s425_` in `tests/regressions/ledger/test_exchanged_disks.py`.
The test after it shows that exchanged disks which are also old found nothing.
