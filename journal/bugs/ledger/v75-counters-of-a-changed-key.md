# V75: a flipped counter in the leader made the sound member leave

What remains of [G23](g23-damaged-snapshot.md), found by a tester of its fix.

**How it shows.** One member is so far behind that it is sent a snapshot. In the leader's database, a bit has flipped in the first revision or the count of puts of a key that was put more than once.
The two outvote the third, which is called damaged and copies the damage. The manual says that the bad disk is the one that is dropped. No answer changed in any run. With a key that was put once, the sound member stays.

**Cause.** No seal covers etcd's counters, and for such a key many values are possible.

**What was weighed first.** A member could hash an earlier revision again, and so see that its own data has changed. But a compaction ends that proof, and the leader's copy and the sound member would then differ one against one, which nobody may rejoin.
Denying a vote to a member that was sent a snapshot ends in the same tie. Putting the key again would mend the leader, but changes a revision that users hold.

**It is open.** We built the fix below, and undid it, since it caused [S414](s414-stalled-repair.md), which is worse. It is kept as [a patch](../../rivals/flipped-counters.patch), with its further tests.

**The fix that was tried.** The evidence must reach the copy too, so it has to be in the database (`ledger/counters.h`).

- Two records of one key check each other: the same first revision, and one more put. That covers all that was put since the last compaction.
- For older records, each node keeps checksums of the counters in the file `counters`, renewed at every fifth audit if the members agree. When they differ in such a record, it enters the wrong form's checksum in the ledger.

Members with either sign no longer outvote a sound one. Three rules keep this from costing a node:

- Such a member leaves only if every other one answers or stands aside, and the sound ones agree. So the leader serves on while the third node is down.
- The verdict lapses after a minute, so it comes back if no repair has followed. No test reaches that lapse.
- Neither sign stops a start, a backup or a restore.

**Tests.** `test_v75_` in `tests/regressions/ledger/test_forgetful_members.py`, and in `test_flipped_counters.py` after a compaction, for both counters, and with a flip while all nodes are down.

**Cost.** Two members rejoin in place of one, and the ledger stands still while the sound one goes on alone. On three busy cores, all voted again within 26 s of the third node's start, in 3 of 3 runs.
Each renewal lists the ledger's keys. Three idle nodes with about 2,000 tokens took 12.8, 12.5 and 12.2 s of processor time in 45 s. Without the fix, side by side on the same busy cores, they took 12.0, 12.6 and 12.5 s. A large ledger was not timed.
The node's folder has a new file, and the ledger a new prefix, `miscounted/`, which earlier releases do not read.

**What it left.** If a record is put, compacted and flipped between two renewals of the file, nothing says which form is right, and the majority wins as before. So it does if no node has kept its file.
