# U80: a job fails although the store returned just before its deadline

A sibling of [S70](s70-deadline-in-a-delay.md), shown on real nodes by a tester. The program before that fix has it too.

**How it shows.** With `job_stall_seconds=60`, a bucket answered 503 to everything for 59 s. All three waiting jobs failed about 2 s after it was back, and blamed the store.
That breaks promise 11. No number is wrong, and nothing is lost.

**Cause.** `timing::retry_delay` grows to 15 s, and `Slot::note_fault` counts the whole delay against the deadline, though the fault may be over. The job fails without another try.
So only an outage that ends within one such delay of the deadline shows it. The delay is 3 s after a minute.

**Fix.** Once a task's retries are more than a second apart, which takes some 15 s of an outage, its job gets the allowance of S70: the deadline is 33 s later.

**Cost.** In an outage that does not end, a job fails after 633 s and not 600. With a `job_stall_seconds` under 20, an outage that ends in the last second can still fail a job.

**Test.** `test_u80_` in `tests/regressions/store/test_late_store.py` ends the outage, and the last try, 1 s before a deadline of 75 s. Without the fix it failed four times of four. `HeldBackRetries` pins the default deadline from both sides.
