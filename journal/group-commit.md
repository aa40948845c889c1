# Group commit

A burst of 250 tiny jobs cost the control nodes 5 to 10 core-seconds, mostly in etcd, and one user's first result came after up to 0.8 s.
Submissions, endings and status reads now share their calls to the ledger, and a user may spend a burst of the API's time at once.
That saves two fifths of the work. At rest, a node polls the ledger twice a second in place of ten times.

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

## Measurements

A quiet machine of 32 cores, with three control nodes and four workers. The two builds took three turns each, of two bursts, before and after
"control: batch small ledger transactions, let a user's burst through, and poll slowly at rest". These are the best and worst of six, in seconds.

| 250 jobs | Last acknowledged | First result | Last result | Control nodes' core-seconds |
|---|--:|--:|--:|--:|
| One user, one node: before | 0.49, 0.66 | 0.64, 0.84 | 0.74, 0.97 | 6.7, 9.3 |
| after | 0.20, 0.34 | 0.24, 0.33 | 0.56, 0.72 | 3.6, 5.2 |
| 250 users, one node: before | 0.24, 0.65 | 0.29, 0.71 | 0.65, 1.24 | 6.3, 9.8 |
| after | 0.12, 0.27 | 0.11, 0.26 | 0.48, 0.70 | 3.1, 4.2 |
| One user, three nodes: before | 0.30, 0.51 | 0.38, 0.61 | 0.50, 0.80 | 6.3, 9.4 |
| after | 0.15, 0.22 | 0.13, 0.22 | 0.43, 0.55 | 4.3, 5.6 |
| 250 users, three nodes: before | 0.19, 0.38 | 0.25, 0.37 | 0.44, 0.69 | 5.4, 8.1 |
| after | 0.12, 0.16 | 0.16, 0.26 | 0.36, 0.53 | 3.4, 4.7 |

One user still ends about a sixth later than 250 do. The likely cause is that one user gets half of a node's slots, so that a newcomer always finds one.

Just after those bursts, a control node at rest used 0.20 of a core before, and 0.12 to 0.13 after. On a new cluster it uses 0.08. Four fifths of that
is etcd. Halving the rate of its heartbeats saved only 0.01 a node, so we kept the quicker elections.

On 100 real machines with S3, and with fewer tasks for each job too, 250 habitat jobs took 1.8 to 2.3 s from one user and 2.2 s from 250. The last was
acknowledged after 0.3 to 0.5 s. But a small window during a burst took up to 1.3 s, against a target of 0.3 s, although it ran for only some 0.04 s.
Submitting, saving and fetching were all slow, and we did not trace why. Small jobs have since got their own queue for saving results, whose gain is not measured.

## Options that we did not build

| Option | Why not |
|---|---|
| etcd's nested transactions, so that one failed condition spoils no batch | The cross-check and the simulator would need to learn them. A failed batch costs one more round trip, and is rare. |
| Answering from a cache of ended jobs | An ended job can expire or be restored on another node. A batched read is still linearizable. |
| No limit on a user's time while nobody else asks | Other users' running jobs need the thread too, and they make no requests. |
