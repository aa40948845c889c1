# W10: a task that was repeated on a new thread named no job

Suspected by an outside reviewer of 0.2.0.

**How it showed.** Only by reading. A task near its limit on memory is run again on a new thread. A crash there would have counted against no job, and nobody paid for its time.

**Cause.** The job and the account belong to a thread, and were not passed on.

**Fix.** `on_new_thread` passes on both, and the signs of life. It costs nothing.

**Test.** `LastWords.WorkThatMovesToANewThreadStillNamesItsJob`.

**Attacked.** A tester had tasks repeated by a `task_memory_bytes` of 12 and 24 MiB, and sent SIGSEGV to the new thread. It held: the report named the job, and nine jobs that were repeated without a crash equalled `run`.
