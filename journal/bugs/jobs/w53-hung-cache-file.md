# W53: one cached file whose read hung failed a job

Found by a tester of jobs and workers.

**How it showed.** One index in a shared cache was a pipe. A job on that map failed at its deadline, although the store was sound.

**Cause.** Every retry read the same file.

**Fix.** A cache knows which files its process is reading. If such a read has lasted 15 s, the next thread that asks for the file removes it, and it is fetched or built again.

**Test.** `test_w53_` in `tests/regressions/limits/test_cache_limits.py`.

**Cost.** A lock for each read of a cached file. If a cache's whole disk hangs and no worker has another, jobs still fail at their deadline, and say to check the disks.

**Checked.** The test's wait rose from 100 to 200 s (F52). A second reader saw it still fail without the fix.

**Second reader.** A tester ran the first case again, with three workers: the job was done after 31 s.
