# T101: a unit test of the shared memory limit failed by chance

Found by the independent review of the suite, when it failed a whole run.

**How it showed.** `SharedLimit.TheBuffersThatThreadsKeepHaveAQuarterOfItTogether` failed 1 time of 300 on 32 cores, and 90 of 100 on one busy core.

**Cause.** The race is the test's. It gave its answer from inside the task, and a thread decides only after its task whether it keeps its buffers.
So the next step could begin while the first thread still counted as busy, and then the second rightly kept its own. The program promises only that idle threads keep
no more than a quarter together. That holds in either order, since each adds its bytes and reads the sum in one atomic step. It does not promise which thread keeps them.

**Fix.** The test answers after `within_memory` has returned. Its assertions are the same.

**Test.** That test then passed 100 times of 100 on one busy core, and 300 of 300 on five.

**Cost.** None.
