# X53: a cache whose writes hung stopped every job on a bucket

Suspected by a tester of jobs and workers.

**How it showed.** Each task that copied a pack into the cache hung, and hung again when it was begun anew. With one worker, or one shared cache, the job never ended.

**Cause.** A cache ignored its disk's errors, but waited for its calls.

**Fix.** While one of its calls has been under way for 10 s, a cache behaves as if it were empty and had no room (`DiskCalls`).

**Test.** `test_x53_` in `tests/regressions/jobs/test_workers_disks.py`.

**Cost.** The tasks that meet the hang first still lose 30 s and their threads. During one write that is slow but ends, jobs read the store.

**Second reader.** A tester held one write for 25 s. Jobs went on with the same digest, and the cache filled afterwards.
