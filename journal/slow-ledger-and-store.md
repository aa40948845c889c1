# A slow leader, and a store's slow tail

A dead control node cost almost nothing. One that ran at a tenth of its speed kept the ledger's leadership, and slowed every job 10 to 28 times on a folder.
And on a store of 20 to 100 ms, where 1% of the calls take 1 to 2 s, a job's p99 was 5 s.

Medians and p99s from `bench/durable_jobs.py`, in ms, as ranges over three runs on a quiet machine. The leader's node is stopped for 90 ms of each 100, from the first second of 14, and a third of the clients keep asking it.

| | 0.3.0 | Now |
|---|--:|--:|
| Jobs beside a slow leader | 923 to 932; 2,750 to 2,932 | 337 to 355; 1,416 to 2,040 |
| Queries beside a slow leader | | 11 to 15; 200 to 209 |
| Jobs on a store with a tail | 1,660 to 1,745; 4,723 to 5,303 | 691 to 715; 986 to 1,234 |

[The shorter proof](two-step-proof.md) explains most of the medians, as it halves a job without any fault. It cannot explain the last p99: with seven calls in a row, 7% of the jobs would meet one of over a second.

## Telling a slow member from a busy machine

| Option | Judgement |
|---|---|
| A limit on the time of a commit | On a busy machine every leader passes it, so leadership would go round. |
| The leader judges itself | A node that is paused finds all members equally slow. |
| Comparing the members all the time | It would add to the polling at rest. |
| **Trials while answers are slow** | Built. |

In a lap, a node asks every member for its status at the same moment. A member loses if it takes over 20 ms, and four times as long as each of a majority. It is slow once it has lost 14 laps before it has passed four.
With random waits of 1 to 256 ms, none of 10,000 trials names anybody. Members that are all 30 ms apart are not slow either, nor is one that the majority needs.

Handing over is not enough: each answer is confirmed by a second member, and one of the two sound nodes asked the slow one first. So that is now asked last.

The first version failed its test, with a leader at 2% of its speed on a busy machine. It asked that member whether it led, and waited only a second. A node now asks its own member.
By reading, a member that runs in bursts would also pass all the laps that follow its first answer, so the pause after a lap grows with its length.

A handover is an election, so none is made before the store has marked the present term. **A slow disk is not noticed,** since a status needs none.

## Repeating a slow call

`store/deadlines.h` runs each call to a bucket on another thread. A call that has moved no bytes for a while is sent again, and the first answer counts.
That while grows by 30% with each late call and shrinks by 1% with every call, so it settles where about 4% are late. At most one call in 20 is repeated, or an overloaded bucket would get twice the load.

The loser may land at any later time. So only maps, results and marks are written twice. An upload can be sent again with other bytes, and a note that a node stands aside must not come back once it was withdrawn.

**Stamps were repeated at first, and that was wrong.** A tester held a stamp's first put, let its repeat be proven, and then swapped the bucket for an older copy, in which the first one landed. The nodes trusted that copy.
The model has each put land once. The bucket's client still tries a put again after an error, so that gap is narrower but not closed, as in 0.3.0.
The table above was measured with stamps repeated. Three of a job's calls are stamps, so expect a p99 of about 2 s on a store with a tail, against a target of 1.5. A repeat with a new nonce should be safe, and was not built.

Cutting the slow call off would need no thread. It was not built, since it throws away a connection, and makes every call slower on a store that has just slowed down.

## One deadline for a control node

Five mechanisms answered "this call may never return", and each new caller had to pick one. At first the wrapper covered only buckets and a folder's marks. Now all of `control/` and `api/` get the store through it, and just offload their work.
That removed the gate's watch and its `offload_or_give_up`, six other watches, `Attempt::repeat_if_hung`, and the API's pools that replaced their own threads. Three things had kept us from it:

| Worry | Answer |
|---|---|
| A folder's read that fails for 20 s counts as damage, and a hang must not. | The wrapper lies above that rule. That also makes one hop between threads for a put and its two looks at the identity, and not three. |
| Packs are read through the file itself. | The wrapper hands out no file, so a control node reads a whole pack for a picture, as it does from a bucket. |
| A crash or a lost thread must still be counted. | The wrapper's thread works for the caller's job, and counts itself while it is left behind. |

**Tasks keep `HangWatch`,** on workers and for a job's root. They compute, read caches and run GDAL, none of which is a call to the store. A second watch on their folder would cost a copy of each read and catch nothing more.
The sandbox's `StandIn` stays for the same reason.
