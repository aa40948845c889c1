# W51: workers that shared a cache each spent all of its room

Found by a tester of jobs and workers. Version 0.2.0 had it too.

**How it showed.** Under `cluster up`, four workers left 65 MiB in a cache of 20, and used up the disk's reserve.

**Cause.** A cache counted its folder every 10 s, and in between knew only its own writes. Nothing trimmed it afterwards.

**Fix.** While it adds files it counts again as often as a fiftieth of its time allows, and it asks the disk for its free space before each file. Afterwards [it is trimmed](w52-cache-on-a-full-disk.md).

**Test.** `test_w51_` in `tests/regressions/limits/test_cache_limits.py`.

**Cost.** Those counts. A large shared cache can still pass its ceiling for some seconds, but not the reserve.

**Attacked.** A tester ran the first case again, and the cache held 19 MiB of 20.
