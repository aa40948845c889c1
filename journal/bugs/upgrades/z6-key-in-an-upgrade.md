# Z6: in an upgrade, a node of 0.2.0 took a repeated request for another

Found by a tester of the operator's manual. The fix of [L8](../requests/l8-key-and-order-of-groups.md) caused it.

**How it showed.** A job with groups was sent again with its key, to a node of 0.2.0. That answered 409, and advised a new key, which makes a second job.

**Cause.** The key's record held a new kind of hash in the old member.

**Fix.** The old member has the old hash again, and the new one has a member of its own.

**Test.** `ControlTest.AKeysRequestIsAlsoHashedAsVersion020ComparesIt`.

**Cost.** About 80 bytes more for each key.

**Second reader.** Sent a job with groups to a new node, and again to one of 0.2.0. Both gave the same job.
