# O206: `labels`, `download` and R began a broken download afresh

**Found by** the independent test of the operator's tools.

**How it showed.** Through a proxy that ended each connection after 3 MB, a map of 49 MB never arrived.

**Cause.** Neither client asked for a range. The command line passed over the bytes that it had, and R threw them away.

**Fix.** If the first answer offers ranges, the next try asks for the rest. It is taken only if it has the same `ETag` and begins at the right byte. A proxy that sends the whole file instead is still understood.
Results and CSV are made as they are sent and have no ranges, so they still need one connection that lasts.

**Test.** `test_o206_`, and `tests/regressions/outputs/test_resumed_downloads.py`.

**Cost.** R holds the rest in a second file until it has joined the two.
