# A105: abandoned requests with wide buffers locked everyone out

Found by the independent test of access and heavy requests.

**How it showed.** Two accounts sent four queries each, with 50,000 buffers of 5,000 km, and hung up. An admin's tiny query then got no answer in 20 s.

**Cause.** Placing such a buffer takes 4 ms, in the node itself. That loop had no time limit, and could not be called off. Two accounts could hold all eight threads that prepare queries.

**Fix.** The loop ends with its connection ([A102](../jobs/a102-abandoned-placing.md)), or after the 12 s of processor time that the manual gives for placing.
The last of the eight threads is kept for an account that has none. A buffer's rows are part of a query's price.

**Cost.** A cluster refuses buffers that take over 12 s to place, which is about 3,000 of that size. Two accounts that stay connected can still hold up the placing of others' jobs for that long.

**Tests.** `test_a105_` in `tests/regressions/jobs/test_abandoned_work.py`, and `Gate.TwoUsersLeaveAPlaceToAThird`.
