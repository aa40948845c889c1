# J20: a node whose reads of maps all hung kept its queue

Found by a tester of the fix of [B1](../store/b1-unreadable-map.md), which had caused it.

**How it showed.** Of 200 small jobs on that node, 72 were pending after 112 s, beside two idle and healthy nodes.

**Cause.** Its heartbeats went on, and offered only jobs that were stuck. So each job first had to get a slot there, and hang for 17 s.

**Fix.** For a minute after one of its jobs was stuck, a node that has a queue offers that too. Other nodes take from it as they have free slots. No running job is disturbed.

**Test.** `test_j20_` in `tests/regressions/jobs/test_unreadable_map.py`.

**Cost.** One more field in the heartbeat. A job that starts just as it is taken begins twice. Each job that does get a slot on such a node still loses 17 s.
