# R25: an etcd that hung was not restarted unless the others had a quorum

Found by a tester of backups and restores.

**How it showed.** With one control node, or two of three etcds stopped, nothing healed in 65 s.

**Cause.** The fix of [H6](h6-etcd-never-joins.md) counted only the time in which the others had a quorum.

**Fix.** An etcd that has not voted for 20 s and does not answer is restarted, with twice the patience each time. Its disk is kept.

**Test.** `test_r25_` in `tests/regressions/backups/test_unfinished_restores.py`.

**Cost.** None.

**Second reader.** Left a sound etcd without a quorum for 26 s. It was not restarted.
