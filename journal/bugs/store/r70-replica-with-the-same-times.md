# R70: a bucket's replica with the same name and times was not checked

Suspected by a tester of the fix of [D57](d57-incomplete-bucket.md), and then reproduced.

**How it showed.** The nodes were given the endpoint of a replica that had every stamp and lacked an object of a map. They confirmed changes there.

**Cause.** A bucket was known by its name and the time of its identity object, and replication can keep both.

**Fix.** The endpoint counts too.

**Test.** `test_r70_` in `tests/regressions/store/test_unchecked_copies.py`, which fails without the fix.

**Cost.** A new endpoint for the same bucket costs one check, as a move does.

**Limits.** A replica behind the very same address answers every request as the original would after the loss of an object. If it lacks a stamp, it is still refused. Otherwise it is not, which is [V71](v71-replica-at-the-same-address.md).

**Attacked.** A tester gave a bucket a new endpoint. It was checked once, reads went on meanwhile, and it was taken.
