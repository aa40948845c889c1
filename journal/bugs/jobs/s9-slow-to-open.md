# S9: a GeoTIFF that was slow to open turned off takeovers, and a cancel did not stop it

Found by an outside reviewer of 0.2.0.

**How it showed.** A file of 6 MB with 150,000 domains of metadata kept a control node's thread busy for minutes. The node then held itself unfit, and took over no jobs.

**Cause.** GDAL's time grows with the square of that number, and it cannot be interrupted.

**Fix.** `check_tiff_directories` reads a stranger's directories before GDAL does. It bounds their number, the size of their tags, and the counts in their metadata.
The same counts hold for an `.aux.xml`.

**Tests.** `SourceLimits.AStrangersMetadataIsCountedInEveryKindOfTiff`. The two first tests in `tests/regressions`, of the takeover and of the cancel, and a third that wants the refusal.

**A hole in it (X2),** found by a tester who attacked the fix: 4,990 domains with names of 13,000 letters were within the counts, and took minutes. GDAL's time follows
the count times the bytes, so that product has a bound too. `test_x2_` in `tests/regressions` shows it.

**Cost.** Each worker reads the directories of each file once more, which is at least one more request to a server.
**The rest.** This bounds the slow paths that we know. Any other meets the time limit of [a sandbox](../security/s21-libraries-in-the-node.md), or a cancel.

**Second reader.** Tried 16 kinds of metadata within the counts. Long names of domains still took minutes (X2); since that was mended, five of them took 3 s of the
control node at most. Tables of 120 columns, or of 65,536 rows and 12 columns, which 0.2.0 imported, are refused (X4).
