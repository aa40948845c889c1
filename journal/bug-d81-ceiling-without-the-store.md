# D81 (open): nodes that start while the store is away keep no true ceiling on elections

Found by a tester of [V70](bug-v70-terms-that-nobody-noted.md), whose fix it limits.

**How it shows.** With the store away, A and C were restarted, and held 91 elections where a skip passed 49. C returned on an older disk, and confirmed a job with B in an earlier term than A's.
Once A was back, the job got 503 for the 60 s that we waited. No loss was seen, but it is V70's way to one. With fresh terms it should take repeated restarts and some 450 elections in one outage.

**Cause.** Such a node has never read the store's terms. Its ceiling is 112 terms beyond the one in which it joined.

**What was weighed.** No code was written, for lack of time. A lower allowance is no bound, since each restart grants it again.
Allowing no election at all should be one, but then a rolling restart during an outage would end all reads.

**Test.** `test_d81_` in `tests/regressions/test_unnoted_terms.py`, which is expected to fail.
