# D601: a renewal dropped the S3 keys that `init` gave the workers

**Found by** the independent test of the last fixes. It was left of [R501](r501-renewed-workers-file.md).

**How it showed.** After `cluster init --renew` in a shell without `WORKER_AWS_*`, the workers had the control nodes' keys, or none.

**Cause.** Keys that nobody had edited were derived again from the options, which no longer had them.

**Fix.** Unless new ones are given, the renewal takes them from the control node's file. To be rid of them, edit the new files.

**Test.** `test_d601_` in `tests/regressions/nodes/test_renewed_workers_file.py`.
