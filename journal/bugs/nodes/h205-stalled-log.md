# H205: a worker whose log had stalled did not reconnect

Found by [the independent check of the promises](../../checks/promise-check-11.md).

**How it showed.** With a full pipe as its stderr, a worker never came back after its control node's restart.

**Cause.** Workers wrote their log on the calling thread, and log that a lane is down before they dial again.

**Fix.** All nodes write on a thread of their own. A worker that ends waits a second at most for its last lines. A broken check had the same flaw: its message could block, so that the process never died.

**Cost.** A thread and a queue of 4,096 lines in each worker. That was one thread more than an idle worker may have, so the trimming of the cache and the closing of idle inputs now share one. One that is killed may lose its last lines.

**Test.** `test_h205_` in `tests/regressions/nodes/test_stalled_logs.py`.
