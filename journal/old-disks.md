# Control nodes that return with an old or empty disk

etcd can lose an acknowledged write if one of its members comes back with an old or empty disk.
The store now records how far each member's log has reached. A member that falls short copies the ledger before it votes.
That adds about 2 ms to a write. With 124 disks swapped under load, no job was lost.

Timings are from a shared 32-core Xeon VM, busy with other builds and tests.

## The problem

Raft assumes that a voter never forgets. A disk restored from a snapshot, or a new one, breaks that.
`test_plain_etcd_loses_an_acknowledged_write_to_an_old_disk` shows it on bare etcd 3.4.23:

1. C is down. A and B commit a write, and the client is told.
2. A and B die. A returns on yesterday's disk, and C returns as it was.
3. A and C are a quorum, neither has the write, and a linearizable read says that it never was.

From inside, A in step 3 looks just like an A whose disk is fine. So the evidence has to come from
somewhere else, and the honest case, two good disks after a power cut, should still need nobody.

## Options

Only the last was built. The others fell on paper, each to the case named.

| Option | Where it fails |
|---|---|
| Always rejoin: remove, add as learner, promote | Needs a quorum, so nothing comes back after a power cut. Every plain restart also throws a good copy away. |
| A counter of starts, on the disk and in the store | A copy taken during the node's last run has the right count. That is the usual copy. |
| A seal written at a clean stop | Says nothing after a crash. |
| Inode numbers or birth times | A snapshot of the block device keeps them. |
| Ask all peers, and let the longest log lead | Two of three can never start. Three old disks agree with each other. Choosing a leader is consensus, of our own making. |
| One mark in the store: the last acknowledged write | A good disk that merely lagged fails it too, so "kill one, write, kill another, restart the first" stalls. Letting the laggard vote anyway brings the loss back. |
| **A mark for each node: how far its own log was seen to reach** | Chosen. |

With a mark for each node, the question is local and has a plain answer: *does my log still reach
where it once did?* A good disk always passes, however far it lagged, so crashes are as available as
with plain etcd. The node reads etcd's write-ahead log itself to answer, because a member that runs
is already voting.

It is safe because an acknowledged write is in the marks of a majority, every quorum includes one of
those, and that one votes only if it still has the write. The marks of that majority are confirmed by
a second look at the members; otherwise one could restart on an old disk while its mark was in flight.

## Keeping the store off the job's path

(Since [C11](bugs/ledger/c11-unmarked-job.md), this holds only for reads. A client's change waits for the marks.)

Waiting for a put before each answer would add the store's latency twice to every job, and refuse
everything while the store is down. But a write that *all* members have survives any minority of old
disks. So the usual answer waits only for a status call to each member, and the mark follows at once.

A 400-byte write, 300 in a row, two rounds, a folder as the store:

| Milliseconds | Median | 99th percentile |
|---|---|---|
| etcd alone | 2.3, 2.8 | 8.5, 10.2 |
| witnessed | 5.1, 3.9 | 13.9, 9.8 |
| etcd alone, one member down | 2.7, 2.0 | 3.6, 3.1 |
| witnessed, one member down (3 ms of hoping for it, then the put) | 8.3, 7.7 | 12.1, 8.9 |

## When a majority of the disks is gone

A node that fails its check says so in the store. If all others have said so, and the last node's log
reaches every mark, nothing is lost and nobody else can act, so it goes on alone and the others copy
it. A restore from a backup takes the same path.

The first sketch fenced the former ledger with an epoch number on each disk and in the store. Every
order of writing the two left a crash that stranded the cluster or let two ledgers run. Raft already
has an epoch, the term: the survivor jumps a million terms and raises *everybody's* mark to there. No
former disk, however good, can pass again, and there is no second number to keep in step.

A local cluster whose peer ports were taken while it was down uses this too, since members cannot
change their addresses without a quorum at the old ones.

## Evidence

`tests/cluster/test_old_disks.py` tells each story with real processes. With the comparison against
the mark taken out, the four tests that we ran against it (the story above, and all three disks lost;
each old and empty) fail with a 404 for an acknowledged job.

A throw-away script then ran three clusters for 150 s each under four clients that submitted and read
jobs. It killed one, two or three control nodes, together or staggered, and in two of the runs usually
swapped one victim's disk.

| | Episodes | Jobs acknowledged | Lost | Rejoins | Restart until all vote: medians by kind, worst |
|---|---|---|---|---|---|
| good disks | 103 | 3,591 | 0 | 0 | 0.42 to 0.45 s, 2.1 s |
| 89 old and 35 empty disks | 136 | 8,401 | 0 | 95 | 0.3 to 1.8 s, 4.4 s |

No good disk was taken for an old one in the first run. Rejoins are fewer than swaps because a copy
that reaches its node's mark is accepted, and many copies were only milliseconds old. All members
ended on the same revision.

## Surprises

- Three members founding a ledger together took 2.1 s to elect a leader, against 0.2 to 0.4 s on a
  restart. Started 100 ms apart they take 0.3 s. Each seems to wait out a timeout on the others, who
  listen but do not answer yet.
- A learner that is sent a snapshot is sometimes mute for 5.5 s: its announcement of itself is lost,
  and etcd serves no client until it has timed out and tried again. We first evicted silent learners
  after 3 s, which was too soon. The delay itself remains, and we see it mostly after a restore. Once a learner
  stayed mute for good, so one that has not voted within 20 s is now [joined afresh](fault-campaign.md#what-it-found).
- A change of members that meets another gets no answer. A 3 s timeout showed as a 3 s stall.
- A killed process shows as a zombie while its other threads still hold its ports. A test that took
  "zombie" for "gone" failed on that.

## Limits

- The store is trusted. If it goes back in time together with the disks, nothing can tell.
- A copy that reaches its mark is accepted, though it may lack a vote, or an entry that no client has
  been told of. If that node then forms a quorum with a laggard, a third member that had applied the
  entry could differ from them. It takes a copy from the node's last moments. `test_a_disk_that_has_forgotten_its_vote_costs_no_job` brings
  it about: no answer is wrong, and the third member rejoins. A copy that had forgotten several elections did lose jobs, until [O72](bugs/ledger/o72-forgotten-elections.md) was mended.
- A node that dies just as it goes on alone must come back, though the two others may have their good disks again
  ([why](bugs/ledger/c27-two-ledgers.md)).
- While the store and a control node are both down, the ledger refuses.
- These tests simulate power loss by SIGKILL, which keeps unsynced writes. Real losses of power are in
  [the fault campaign](fault-campaign.md#on-real-machines).

## A backlog that hid the others

The fault campaign on e168e66 broke one promise. After two control nodes came back with empty disks, the third took 54 s to
notice that they stood aside, and a job outlasted its limit. It happened only on S3, and explains a recovery of 34 s
that we had noted earlier and let pass.

A node learned of the others only when it tidied the witness's folder: list, then remove every outdated mark, one by
one. But three nodes write marks, and all three removed the same ones in the same order. On a slow store each round
left a longer one behind it, and the folder grew for as long as the load lasted. Now a round stops removing after a
second, shuffles its names, and uses up to eight threads on a backlog (0aa10fa, "ledger: a backlog of old marks no
longer keeps a node from seeing that the others stand aside"). With the store's deletes slowed on purpose, the
survivor waited 58 s before and 2 s after.
