# B50: a late purge destroyed a result that had been restored

Found by a tester. It is a hole in the fix of [C28](c28-late-purge.md).

**How it showed.** `trash purge JOB` got no answer. The user restored the result, and then the purge arrived. A late purge of a map that had been restored gave up its import's upload.

**Cause.** Only maps and regions had a revision in the trash, and any other id was purged without a condition.

**Fix.** The list of the trash has a revision, which the command line sends as `free_since`. A result that has changed since gives 409. So does an item that has left the trash.

**Test.** `test_b50_` in `tests/regressions/requests/test_late_trash_requests.py`.

**Cost.** A purge is also refused if the result expires between the list and the request.

**Attacked.** A tester purged results as soon as they were done, through each node, after a take-over, and with a client or a cluster of 0.2.0. None was refused.

**Checked.** A test in `test_trash.py` now leaves out the list's new `revision`. A second reader found it as strict: a stranger must still see no item.
