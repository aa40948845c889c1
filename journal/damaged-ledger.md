# A control node whose ledger is damaged

One flipped bit in one etcd database made that node deny jobs and maps that the cluster had acknowledged.
Now every answer is confirmed by a second member, and each node checks its files before it votes and while it runs.
A damaged node copies the ledger afresh, as one with [an old disk](old-disks.md) does. This costs a submission about 0.5 ms.

Timings are from a shared 32-core Xeon VM at a load average of 11 to 15.

## The problem

etcd's log has checksums, but its database has none, and each member answers reads from its own database. Our records had
a checksum, but it did not cover their keys. Against 0.1, `tests/cluster/test_damaged_ledger.py` showed:

- A flip in a key, while the node is down, hides that record. The node answers 404, votes, and reports ready.
- A flip in a record's revision, while the node runs, makes the member judge conditions differently from the others. Every
  submission is conditional on its token's revision, so that member skips them all.
- A backup is taken from the first member that answers, damaged or not. `restore --from-disk` accepts a damaged disk.

## Options

The first four were rejected on paper.

| Option | Why it is not enough alone |
|---|---|
| Copy the ledger afresh at every start | It needs a quorum, and does nothing for a flip in a running node. |
| etcd's own corruption check | It raises an alarm that stops the whole cluster until an operator clears it. |
| A checksum over each key and value | A record that has vanished has no checksum to fail. Nor does a write that was skipped. |
| Compare the members, and let the majority win | Wrong answers pass until the next comparison. And a damaged leader that sends a snapshot makes a damaged majority. |
| **The last two, and a second member's word for each answer** | Chosen. |

Each of the three parts has one job:

1. **No wrong answer** (`ledger/cross_check.h`). A second member repeats each transaction's reads, and the answer counts only
   if both find the same. This holds from the first instant, whatever the damage is. Of five members, [three must agree](bugs/ledger/u70-two-stale-members.md).
2. **Who is damaged** (`ledger/damage_check.h`). Each value is sealed together with its key. We read the database file ourselves and
   check its tree, its revisions and every seal. That needs no other node, so it runs before etcd starts, on every backup, and
   before a restore.
3. **Noticing** (`node/ledger_audit.h`). The members' hashes are compared every 3 s, plus 1 s for each MiB of the ledger,
   and sooner after a disputed answer. A member that fails the check of part 2 leaves, even if it is in the majority. One in the
   minority leaves only if the majority passes it. Nobody rejoins from members that disagree.

## What it costs

Medians of 600 tiny jobs on each of two clusters, taken in turns, in three runs. The first version ran the confirmation
and then the witness's calls, one after the other; its row is from three separate runs of 400 jobs.

| Milliseconds | Acknowledged | Done | Status of an ended job |
|---|---|---|---|
| 0.1 | 5.8, 6.9, 6.1 | 15.3, 17.9, 15.9 | 5.1, 6.3, 5.5 |
| Confirmed, with the calls side by side (kept) | 6.1, 7.4, 6.6 | 15.7, 18.9, 17.1 | 5.6, 6.8, 6.3 |
| First version, more than 0.1 by | 2.4, 1.7, 2.5 | 4.7, 3.1, 5.2 | 1.1, 4.3, 4.6 |

## Wrong guesses

- We first compared the members with the gateway's `maintenance/hash`, and the cluster tests passed. That call ignores its revision
  and hashes the whole file as it is now, so it would have agreed only on an idle cluster. A unit test with three unconnected
  servers showed it. The hash at a revision is served on the port for peers.
- We thought that the file check was complete until a test flipped a bit in every byte of a database. It found a page whose count
  became zero, and the name of the bucket that holds all records. Both are checked now. It also found a removal that came to name
  another existing key, which only the comparison can see.

## Why the checks missed it

The fault harness flipped bits in caches and in the store, but replaced a control node's disk only as a whole. The one test of
a damaged database overwrote all of it, which etcd itself notices. The list of promises spoke of old and empty disks, so
nobody looked for a third kind. And the simulator's ledger is one correct map.

The harness now has four more faults: flips aimed at the ledger's records, and flips anywhere in a control node's files, each while
the node is down and while it runs. Under load, 8 such episodes against 0.1 gave 185 answers of 404 for acknowledged jobs. With
the fix, 32 episodes broke no promise, and the longest extra wait was 1.15 s.

## The test that failed once

`RaftLog.EndsBeforeAFlippedBit` wrote "first" and "second", damaged the latter, and expected the log to end at "first". It
once ended at entry 5 where 4 was expected. etcd logs the cluster's version by itself soon after it starts, and it serves
clients before it has. Usually that entry is number 4 and "first" is 5. In 1 of 400 starts with four servers on one core, "first" was
number 4 and the version had not been logged yet. If the version then lands between the two writes, the sound log does end at 5.
So the reader was right, and the test assumed that it was the only writer. The tests' etcd now counts as started only once it knows its
version. The assertions are unchanged.

## Limits

- A cluster with one control node has nobody to confirm or compare with. Its seals still catch flips in keys and values. It then
  stops, and needs a backup.
- A flip in one of etcd's counters, such as the first revision of a key that was put twice, passes the file check. That member votes until the first
  comparison, but its answers do not count. If only two members are up and they differ in this way, they refuse what they
  disagree on until the third returns.
- A flip in the log or a snapshot file of a running node is found at its next start, which is when etcd reads them.
- A damaged leader can still send a snapshot to a member that is far behind. Both then fail the file check and leave ([the trial](bugs/ledger/g23-damaged-snapshot.md)).
- Records that 0.1 wrote have no seal until they are written again. Only the confirmation and the comparison guard their keys.
- If a voter is found damaged while another node is still a learner, the ledger has no quorum and needs `restore --from-disk`.
