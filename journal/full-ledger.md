# A full ledger

One user's legal requests could fill etcd, after which nothing could end or be cancelled until an operator ran `etcdctl`.
Now every record is small, each user has a share, and new work is refused at 70% so that old work can end.
The control nodes compact and defragment etcd and clear its alarm themselves.

Timings are from single runs on a shared 32-core Xeon VM at a load average of 15 to 30.

## The problem

A job's record held its whole request, up to 64 KB, and was written twice and kept for 90 days. Six clients of one user sent such
requests to three nodes whose etcd had a quota of 64 MiB, while a second user submitted small jobs one after another.

| | Long jobs accepted | Ledger | The second user | `/readyz` |
|---|--:|--:|---|---|
| 0.1, 20 s | 495, then 503 | 64 MiB | 18 done, 1 stuck, then 503 | 200 throughout |
| Now, 40 s | 3,195 | 9 MiB | 163 of 163 done, the slowest in 0.2 s | 200 throughout |

We then started the new version on the ledger that 0.1 had filled, with etcd's quota at its new default. It cleared the alarm,
and finished a job 2.1 s after the start.

## Long requests

A request over 2 KiB is written into an upload, which the job takes over as it does its polygons. So the collector needed no new
rule. The record keeps the request without its longest members. We did not want a job's status to read the store, because it must
work while the store is down. The price is that the whole request cannot be read back. An ordinary job makes no extra call.

## Counting each user's share

| Option | Why not, on paper |
|---|---|
| A counter for each user, updated with each job | All of a user's submissions would share one key, and commit one at a time. |
| Counters that nodes charge in blocks, and refund on expiry | Every crash leaks a block, and nothing would ever correct the sum. |
| Adding up the records' true sizes | It reads every ended job. |
| **A fixed charge for each job, times etcd's count of the user's history** | Chosen. There is nothing to keep in step. |

A node counts a user's jobs at their first submission, and again whenever it has admitted a sixteenth of the room that was left.
With a share of 1,024 jobs each, three users who flooded three nodes got 3,066 jobs in all, and a fourth user's 317 jobs were all done.

The charge is 4 KiB. In these runs an ordinary job took 2.6 KB of pages before any defragmenting, and one with a request just under
2 KiB took 5.2 KB. So one user can take a third of the quota rather than a quarter, and three such users can fill it. With
six of them on 8 MiB, the ledger stopped at 6.1 MiB in use, everybody got 429, and etcd raised no alarm.

## Upkeep

`node/ledger_upkeep.h` has the rules. Our limit and etcd's are separate, and etcd's is higher. Lowering ours therefore refuses
new jobs, but cannot lock a ledger that is already larger. The nodes also ask etcd for its real quota, and use the smaller one.

We guessed wrongly that compaction would show at once. After 6 MiB of keys were deleted from a full ledger, it stayed "full" for about a minute.
etcd counts freed pages only after a later write, and a ledger that admits nothing has almost none. Now the leader's node writes one
key after such a compaction, and the test takes 7 s where it took 60.

## Why the checks missed it

No test had ever filled a ledger: the quota was a constant of 8 GiB, and the simulator's ledger has none. `/readyz` only read,
and etcd can still read when it refuses writes. `tests/cluster/test_full_ledger.py` now runs real etcd with a quota of 8 MiB. A tenth of
the simulator's censuses have a long request.

## Limits

- A user at their share waits for old jobs to expire, or for an admin. Nothing is forgotten early.
- Nodes that admit for one user at the same time can each pass the share by a sixteenth of it.
- If the records themselves exceed etcd's own quota, the alarm stays until that is raised. Only writes that bypass the control nodes can
  do that.
- A member answers nothing while it is defragmented or hashed. We have not timed either on a ledger of gigabytes.
