# C10: the ledger waited for ever if a disk was lost while another node was rejoining

Found by an outside reviewer of 0.2.0.

**How it showed.** One node was a learner with the whole log, one had an empty disk, and the third was sound. All ran, and all waited.

**Cause.** A node stood aside only if its disk was bad. A learner's disk is good, but it has no vote, so the sound node never went on alone.

**Fix.** A member without a quorum cannot say whether it has a vote. So when no node is down, one is unfit and still no quorum forms, the others stand aside in turn, until one that holds every mark goes on alone.

**What failed.** That was not enough when the learner itself was the one to go on: etcd dropped the others and panicked with "removed all voters". The log now first gets the entry that gives it the vote.

**Tests.** `test_a_disk_is_lost_beside_a_good_one_whose_member_was_removed` and `test_disks_are_lost_beside_a_learner_that_has_everything` in `tests/cluster/test_keeping_disks.py`, and the case of C10.

**Cost.** Such a ledger is away for 10 to 25 s before it heals.

**Second reader.** Under load, three and five nodes had 44 random rounds of empty and old disks, taken ports, killed etcds and outages of the store. Each healed unaided, and no acknowledged job was lost.
