# N412: the summaries of `bbox` changed, but not the format's number

Found by the independent test of the fixes of inputs. Our fix of N401 caused it, and no release has it.

**How it showed.** With a worker of 1540d812 in the cluster, `bbox` on a rotated map failed or gave a wrong row.

**Fix.** The format is 48, so such a worker cannot join.

**Cost.** None beyond that of any upgrade.

**Test.** It has none of its own. `tests/unit/engine/queues_test.cpp` shows that nodes of two formats do not meet.
