# H604: a worker that had just been started was missing from `cluster.json`

Found by the independent test of the cluster.

**How it showed.** On busy cores, `cluster start` ended well in 6 of 348 restarts while the file had no process for the worker. A test that then killed or paused that worker hit nobody.

**Cause.** Commands find nodes by a badge in their environment, which a child has only once it has executed the program. If there was nothing else to wait for, the command's last look came before that.

**Fix.** `start_those_down` waits until each child is seen or has ended, for up to a minute. It still holds the lock of commands then, so `cluster down` cannot miss the child either.

**Test.** `tests/regressions/nodes/test_slow_starts.py` holds the child with a FIFO as its log.

**Cost.** At least one more look through `/proc` for each start. That was not timed.
