# The independent test of stopped work

A short comparison with 7bab56d9, on one control node and two workers. It found no wrong answer.

- 156 queries, each sent and dropped five times and asked twice at once: all 312 replies equal (4 were equal refusals).
- 129 jobs, dropped and sent again with their key: equal.
- Three overlapping slow queries, whose first asker left: equal.
- A set that was replaced twice was never stale. A kept private set gave another user 404.
- `--mmu-fill neighbour` on 394 random maps: equal.

**A201**, caused by a185aad9: the price charges a polygon its whole box, so 607 slanting strips as barriers are refused, where
7bab56d9 took 0.5 s. So is a radius of 300 on a sparse map (0.19 s). See `tests/regressions/jobs/test_overpriced_queries.py`.

Only read: kills by the kernel, shared bans, paged sets, long ranges, and the removal of dead maps from caches.

## The changed tests, by reading

- As strict: `untrusted_test.cpp`, `servers.py`, `bugs.py`, `freeze`, `test_edits_on_a_cluster.py`, `test_every_option.py`,
  `test_short_run.py`, and those of d0c14264, where warnings became refusals.
- The test deleted from `queues_test.cpp` tested code that is gone.
- `judge.cpp` is looser, but right: an item that lacks objects is not listed, so it is not offered.
- `test_a104_` catches the same copies and demands an answer. But it bounds growth, not the total, and lacks the case with a window.
