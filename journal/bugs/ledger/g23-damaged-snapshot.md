# G23: a damaged leader's snapshot made the sound member leave

Suspected by an outside reviewer of 0.2.0, and then reproduced.

**How it showed.** One member was over 10,000 entries behind when a bit flipped in the leader's database, so it was sent the damage. After a flip in a key or in a record's last revision,
both left and the ledger went on from the third. After a flip in a map's first revision, the third was outvoted and copied the damage. No wrong answer was seen.

**Cause.** No seal covers etcd's counters, and the check of the file let that one pass.

**Fix.** A key that was put once must have that revision as its first. That covers ended jobs, tokens and most maps. For a key that was put more often, a flip that lowers its first revision can still spread in this way.

**Test.** `DamageCheck.FindsAFlipInTheCountersOfAKeyThatWasPutOnce`. The fix cost nothing.

**Attacked.** A tester flipped a map's counters in a running member while another was down for 12,000 writes. It held for the first revision of a key that was put once. For one that was put twice, and for the count of puts, the sound member left. No answer changed.
Since then, a key whose first revision is its last must have been put once, so a flip in that count is found too. Both counters of a key that was put more often remain unchecked, which is [V75](v75-counters-of-a-changed-key.md).
