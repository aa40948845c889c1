# O8: a large worker ran out of file descriptors

Found by a tester of the operator's procedures.

**How it showed.** With 192 cores, an S3 store and systemd's soft limit of 1,024, tasks failed to connect and had to be tried again.

**Cause.** Only control nodes raised their limit.

**Fix.** Workers do too.

**Test.** `test_o8_a_worker_raises_its_limit_of_open_files`. The fix cost nothing.
