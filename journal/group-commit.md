# Group commit

A burst of 250 tiny jobs cost the control nodes 5 to 7 core-seconds, mostly in etcd, and one user's first result came after nearly a second.
Submissions, endings and status reads now share their calls to the ledger, and a user may spend a burst of the API's time at once.
That halves the work. At rest, a node polls the ledger twice a second in place of ten times.

## The problem

`bench/burst.py` sends 250 jobs that take no time to compute. Each job made four transactions: its submission, its ending, and a read
each for the wait and the result. Every transaction is two calls through etcd's JSON gateway, as a second member confirms it.

One user was also held to eight requests at a time, and to a fifth of the loop's thread after only 10 ms. That user's queue is
first in, first out, so every wait stood behind all the submissions, and every result behind all the waits.

## What changed

- `control/batcher.h` joins the transactions that arrive while two batches are on their way. It concatenates their conditions and steps,
  so the cross-check, the witness and the simulator see an ordinary transaction. If the conditions fail, each member is sent alone.
- Members of a batch share a revision. Imports of one name are ordered by their revisions, so they are not batched.
- A user may have 64 requests in progress, which fill one batch, and may save up for half a second of work. The lasting rate is still a fifth.
- A short result is read in one step, in place of two that each queued for a thread.
- The Python client turns to the next node when its job had to queue. Every script used to send all its jobs to the first node in the list.
- With no job pending there is nothing to take over, and each request catches up by itself. So polls are five times rarer then.

## Options that we did not build

| Option | Why not |
|---|---|
| etcd's nested transactions, so that one failed condition spoils no batch | The cross-check and the simulator would need to learn them. A failed batch costs one more round trip, and is rare. |
| Answering from a cache of ended jobs | An ended job can expire or be restored on another node. A batched read is still linearizable. |
| No limit on a user's time while nobody else asks | Other users' running jobs need the thread too, and they make no requests. |
