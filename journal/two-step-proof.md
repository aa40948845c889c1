# A proof in two steps

On a bucket of 20 ms a call, a tiny job made 17 calls in a row, for 0.2 ms of labeling. Four rounds of [the proof](bugs/store/h1-copy-of-the-store.md) took 14 of them:
one to start the job, one to acknowledge it, one before its end was committed, and a longer one before that was shown.
A write and a later look are the least that can prove anything, so the floor of a round is two calls. [A ledger in the store](log-in-the-store.md) would need the same two.

## The model came first

`tests/planted/proof_model.py` tries every order of a round's calls, of the making of a copy or a fed replica, of up to four swaps of one node's mount, and of a rival that writes its note and then reads the marks.
The rival stands for a take-over, a node that goes on alone, and a clone. These are the fewest swaps after which a node confirms although the promise is broken:

| Design | The store has the marks | A rival sees them | The store has the data |
|---|--:|--:|--:|
| 0.3.0, for a change | 1 | 1 | 3 |
| 0.3.0, for an end | 2 | 2 | 3 |
| Two steps, one object as stamp and mark | holds | holds | 3 |
| **Two steps, two objects side by side** | holds | holds | 3 |
| Planted: the other node looks only for the stamp | 1 | 1 | 3 |
| Planted: the stamp is put beside the data | holds | holds | 1 |

It finds four more planted bugs. We had expected to trade safety for speed, but **the longer rounds were the weaker ones.** Only the asking node looked at the marks, so [O82](bugs/store/o82-look-after-the-stamp.md) had been mended for ends, and not for other changes.
`test_nothing_is_confirmed_on_marks_that_went_to_a_copy` shows that on the old rounds. Now a majority looks, and the simulator's judge wants the marks in the real store, where any store had done.
The model leaves out Raft, [a put that lands twice](slow-ledger-and-store.md#repeating-a-slow-call), listings that are not atomic, and full stores. Three swaps within one job's ending fool both designs, so [a majority now looks for the data too](bugs/backups/v86-stray-writes.md).

## The look before the stamp

A round began by reading the node's last stamp, because a later stamp vouches for earlier ones, and so must not land in an old copy. The model's second part swaps all nodes' mounts:

| A stamp vouches | Swaps until it does so for an old copy |
|---|--:|
| after a look for the last one, as in 0.3.0 | 1, between the look and the put |
| with no look | 1, at any time |
| beside any stamp of the number before | 3 |
| **beside the very stamp that it names** | never |

So in a bucket a stamp names its predecessor, and each node keeps two. A folder keeps the look, which costs microseconds there, and makes it through the same descriptor as the put.

## What was built

| Change | Calls in a row that it saves a lone job, by count |
|---|--:|
| The start and the acknowledgement share a round, and a job whose workers write nothing does not wait for it | 4 |
| The round before an end is shown is an ordinary one | 2 |
| No look before the stamp | 3 |
| The result is looked for beside the round's second step. That round needs no marks. | 1 |

Seven are left. `bench/durable_jobs.py` ran on a quiet machine, three times in turns with 0.3.0, against a stand-in for a bucket. These are the ranges of the medians:

| | 0.3.0 | Now | Target |
|---|--:|--:|--:|
| Acknowledged, ms | 161 to 162 | 55 to 61 | 100 |
| Result held, ms | 391 to 394 | 181 to 197 | 200 |
| Calls for a job each second | 65 to 67 | 34 to 35 | 25: missed |
| Jobs a second on ten cores, with the clients | 223 to 226 | 364 to 455 | 400 |
| On 32 cores | 229 to 230 | 498 to 548 | 1,000: missed |

The rates include two more changes, which were not timed apart. The scheduler keeps a queue for each user, where each commit went over all pending jobs three times. And small jobs get 32 calls to the store at once, in place of 12.
By count, 96 slots held for 0.18 s allow the 530 a second that were seen. So a small job that is ending now needs no slot.

## Asking only as many nodes as needed

A majority now [looks for the data](bugs/backups/v86-stray-writes.md), which would make 36 calls. So in a bucket a round first asks only those who settled the last one. It asks all after 100 ms, and every 5 s.
We had feared that a slow node would hold up half of the rounds. But it holds up one, and is then no longer asked. By count that saves six calls, of which one is the new look.

The first three rows are from three runs in turns on a quiet machine of 32 cores. The others ran once, on four cores of a busy one.

| | 0.3.0 | Now | Target |
|---|--:|--:|--:|
| Acknowledged, and result held, ms | 160 to 163, 388 to 394 | 54 to 55, 180 to 184 | 100, 200 |
| Calls for a job each second | 66 to 68 | 31 | 25: missed |
| Jobs a second, from 480 clients | 236 to 242 | 959, 963 and 1,021 | 1,000: missed in two runs |
| A month at rest with 1,000 results | $741 | $7.75 | $10 |
| Result held with 200 tokens, and with 9,000, ms | not comparable: the load hid it | 205, 267 | the same: missed |

With 100,000 results, the longer hourly listing would make it $8.82, which was not run. The rate's gain over 530 was not timed apart, but under load the calls are 4.5 a job as before, so we put it down to the freed slots.
A job costs 16 ms of processor time, nearly half of it in etcd, and no function of ours has over 3% of a control node's.

Each poll makes etcd walk all live keys, tokens too, and a node's own write calls for a poll. A mirror could take its own write as a poll if the revision has risen by one. That was not built.

## What was left out

- **One object as stamp and mark.** It is as safe and no quicker, and would save about ten calls a job. But the ledgers of 0.3.0 name stamps in the present place, and some 20 fault tests strike one kind of object and not the other.
  Under load a job makes 4.5 calls either way.
- **Small results inside the ending transaction.** A prototype cut 504 ms to 326 on the old rounds, and now it would save about 80. But a result is 26 KB and a job's record 1.4, so the ledger would fill many times sooner.
  The trash, the quotas and the check of the store would each need a second path. Whoever needs those 80 ms can send a [query](queries.md).
- **No stamp in a round that covers no data.** It would save six calls, and so reach 25. But all nodes could then confirm on a fresh copy and return to the original, which lacks those marks.
- **One listing for stamps and marks.** It would save four, but `ledger/` also holds the retired stamps, which grow with each restart.
- **A job on an old stamp, with no proof at all.** A node whose store had become a copy would write results there until its next proof. So a start still asks for a round.
