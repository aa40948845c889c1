# H316: a node with forgotten entries spoils a sound one, and all three stay down for 90 s

Found by the independent test of the control nodes' fixes.

**How it showed.** A is paused with forgotten entries, as in [H311](h311-paused-with-forgotten-entries.md). It resumes, and runs for 15 s with only B, and then for 20 s with only C. Then all three run.
They answered 503 for over 70 s in four runs of four. The one that we waited out healed after 90 s, and lost nothing that was confirmed.

**Cause.** We infer this from the marks (`held_2.145_452.54_904.60`) and the logs. etcd acknowledges any entry below its own commit index without taking it. So B and then C each commit entries with A that the other lacks, and B too must rejoin.
A and C seem to have a quorum, so B is restarted after 20 and 40 s before any node stands aside.

**Fix.** A member that passes for current while its log ends before the skip is stopped after 2 s, not 20. [H311](h311-paused-with-forgotten-entries.md)'s fix does the rest. It can still acknowledge entries falsely in those 2 s, but none of them is confirmed.

**Test.** `test_h316_` in `tests/regressions/requests/test_false_acknowledgements.py`.

**Cost.** Such a member is stopped 18 s sooner.
