# V81 (open): a node that took part in forgotten elections is no half of a quorum

Noticed while [U72](bug-u72-unmarked-skip.md) was tested. The tests of O72 and U72 pass over it by making A's log the longer one.

**How it shows.** A and C go on without B and the store. C returns on an old disk, and confirms a job with B. Then C is down, and A and B run. They answered 503 for the 30 s that we waited.
Only C has had a fault, and only C is down, so promise 16 is broken. Nothing is lost, and they serve once C is back.

**Cause.** A has applied entries that the ledger has since done without, and etcd never takes those back. So A must rejoin, which takes a quorum of the others.

**What was weighed.** No code was written. A's database cannot be wound back. B could go on alone, but it cannot tell A from a member that is only slow, and a node does that only once all others have stood aside.
Easing that rule for a rare wait seemed the greater risk.

**Test.** `test_v81_` in `tests/regressions/test_unnoted_terms.py`, which is expected to fail.
