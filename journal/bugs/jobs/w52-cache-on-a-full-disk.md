# W52: a cache did not give way to the store on its disk

Found by a tester of jobs and workers. Version 0.2.0 had it too.

**How it showed.** Under `cluster up`, an import that fits without the cache filled the disk. The cache kept 178 MiB, etcd could not run, and every request got 503 until space was freed by hand.

**Cause.** A cache shrank only to make room for a file of its own.

**Fix.** A thread of each worker looks at the disk, the more often the fuller it is, and drops the least wanted files until the reserve is free again (`DiskCache::trim`).

**Test.** `test_w52_` in `tests/regressions/limits/test_cache_limits.py`.

**Cost.** One more thread on each worker, which wakes between every 0.1 and 10 s.

**Attacked.** A tester ran the first case again, and filled a shared cache's disk three times under jobs. The results stayed the same, other files stayed, and the cache warmed again.
