# X51: a control node kept up to 1 GB that its requests had freed

Noticed by a tester who attacked [the fix of S12](s12-huge-result-head.md).

**How it showed.** With `request_memory_bytes` at 1 GiB, one user, whose share is half of that, took a node to 1,174 MiB. With no request open it still had 542 MiB, of which 38 were in use.

**Cause.** Each of over a hundred threads has its own heap, and each heap kept up to 16 MiB free at its end. `malloc_trim` does not free that.

**Fix.** A heap keeps 1 MiB. The same requests now peak at 690 MiB.

**Test.** `test_x51_` in `tests/regressions/nodes/test_leftovers.py`: the idle node had 819 to 1,068 MiB, and now has 82 to 139. It fails with the fix taken out.

**Cost.** More page faults. Three jobs with results of 23 MB took a control node 1.15 to 1.27 s of processor time, against 1.08 to 1.24 s, on a busy machine. Very large merges were not measured.

**Second reader.** A tester read the change, and measured nothing.

**Attacked.** A tester made 90 downloads of tables and of results of 40 MB, 24 at a time. It held: with the default `request_memory_bytes` the node peaked at 973 MiB, and its heap had 173 MiB 8 s later.
