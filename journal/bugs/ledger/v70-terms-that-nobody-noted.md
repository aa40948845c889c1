# V70: an old disk could still lose jobs to elections that the store never heard of

What remained of [O72](o72-forgotten-elections.md). Its developer named the limit, and a tester reproduced it.

**How it showed.** A and C started while the store took no writes, skipped terms, and held 11 elections. A was frozen. C returned on a disk from before that start, and it and B skipped to the same term.
The store then worked again, and they acknowledged a job. Half a minute after A was thawed, the ledger had gone on from A alone, and the job got 404.
If A was restarted instead, all three answered 503 until it was stopped. So they did after 470 unmarked elections without a skip.

**Cause.** Raft prefers the log with the later term. The skip was only a guess at how many terms had been forgotten, and jobs were confirmed even after a skip that the store knew nothing of.

**Fix.** Two rules make the guess a bound (`ledger/known_terms.h`, `node/term_skipper.h`).

- Only a term close behind a mark or a noted skip is marked, so nothing is confirmed after an unnoted skip. The ledger still runs, and a full store can be emptied. Once the store takes a note, a node skips again.
- A member stops at three quarters of a skip beyond what the store knows, and waits until the store takes a note. So every noted skip passes every forgotten term.

**Tests.** The two `test_v70_` in `tests/regressions/requests/test_unnoted_terms.py`, one for each rule, and `ATermThatAnUnnotedSkipLedToIsNeverMarked`. The first form of the test left it to a race whether A won, and once passed by chance.
Now the tests also compare the term in which the job was marked with the forgotten ones, and both fail without the fix.

**Cost.** After a start without a quorum on a store that took no writes, or 112 unmarked elections, etcd restarts once more before changes are confirmed.
After 336 elections without the store, reads are refused too until it is back. Those numbers shrink with the skip. A node whose member applies nothing reads its log every 14 s.
A node that makes its skip on a copy of the store costs the others a skip of their own, after 3 s without confirmations.

**Limits.** The ceiling is kept by the node's process, which looks five times a second. It must not stand still for a quarter of a skip's elections while its etcd runs.
At first the ceiling did not hold on a full store, nor once the skips were worn down: [V80](v80-elections-without-a-ceiling.md).
Nor did it on nodes that started while the store was away: [D81](d81-ceiling-without-the-store.md).

**What was rejected.** A check that a log contains the marked entry comes too late for a node that was only frozen, as its etcd leads at once.
Keeping a node with an unnoted skip out of the proof is not enough, since the nodes that give a proof need not be those whose members hold the change.

**Attacked** by a tester, with 56 random rounds on three and five nodes: elections, cold starts and killed servers, on a store that was away, full, read-only, slow or failing at random. A job was accepted within 7 s of the store's return each time, and none was lost. An upgrade from 0.2.0 after 130 unmarked elections held too.
Nodes that were started during the outage passed the ceiling (D81). The first test is stricter than its earlier form, and that of O72 changed only in a comment.
