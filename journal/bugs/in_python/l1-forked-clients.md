# L1: forked processes got the results of each other's jobs

Found by a tester of the clients.

**How it showed.** After one request to a cluster, 16 windows were spread over `multiprocessing.Pool` or R's `mclapply`. Several got another
window's numbers, without a warning.

**Cause.** The children inherited the parent's open connection. All wrote their requests to it, and each read whichever answer came next.

**Fix.** Python keeps a session for each process id. In R the pool belongs to the curl package, so each request has a connection of its own.

**Tests.** `test_l1_*` in `tests/regressions/in_python/test_forked_clients.py`.

**Cost.** R makes one TLS handshake for each request: about four for a job, and one for each second of waiting.

**Second reader.** Nested forks, threads, results that were handed to other forks, and tables under `mclapply`: held.
