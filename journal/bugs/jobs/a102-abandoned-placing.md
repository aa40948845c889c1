# A102: abandoned queries with a jagged edit held a control node's threads

Found by the independent test of access and heavy requests.

**How it showed.** After eight abandoned queries, each with a star of 100,000 vertices, another visitor waited 23 to 47 s.

**Cause.** Calling a query off did not reach the thread that prepared it, or that thread's sandbox. The same was true of a job's submission. One visitor could also take all six threads of its account.

**Fix.** Both kinds of placing have a pulse, which the end of the connection calls off. A sandbox ends a second after that. A visitor gets half of its account's threads at most.

We did not give edits the regions' limit of 3 s for checking. It would refuse sound edits that are taken today, and the sandbox's own limit still holds.

**Cost.** A client that hangs up while its shapes are being placed gets no job. One visitor prepares three queries at once, and not six.

**Tests.** `test_a102_` in `tests/regressions/jobs/test_abandoned_work.py`, and `Gate.OneVisitorLeavesPlacesToTheOthersOfItsUser`.
