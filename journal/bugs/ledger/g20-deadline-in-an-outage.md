# G20 (a limit): a job that fails at its deadline while the store is away can run again

What remains of [G2](g2-unmarked-ending.md), which a tester of the proof of the store found.

**How it shows.** The store is away for `job_stall_seconds`, and a job is shown as failed. All control nodes stop. Two return on disks from before that failure, and the store returns. The job runs again.
Nothing is lost, and its result is right.

**Why no fix is possible.** Take two histories that are the same until the store goes away. In the first, all nodes lose power just then, and the third never returns. In the second, the job reaches its deadline,
and two disks are then put back to that moment. The two nodes find the same disks and the same store in both. In the first they must go on, and must not fail the job (promises 11, 16 and 18). So they run it in the second too.

The only way out is not to show the failure. Then a client would wait for as long as the store is away, which is what the deadline is there to prevent.

**A second opinion.** Another developer agrees. Only the workers and the clients could remember the failure besides. Workers keep nothing that must last, and may have lost power too.

**Test.** `test_g20_` in `tests/regressions/requests/test_shown_ends.py` asserts the promise, and is expected to fail. Its control, with the store there, passes.
