# B2: in an upgrade, a node of 0.2.0 failed the jobs on buffers that it took over

Found by a tester of the fixes. The fix of [N3](../regions/n3-buffers-across-180.md) caused it.

**How it showed.** Such a job failed with "is not a well-formed set of regions".

**Cause.** Every buffer was stored in a new form, which 0.2.0 cannot read.

**Fix.** The new form is used only where it is needed: for a buffer that crosses 180° on a map whose turn is no whole number of columns. 0.2.0 could not compute that one rightly, and still fails it.

**Test.** `DiscBytes.AWholeTurnIsWrittenAsVersion020ReadsIt`. The fix cost nothing.
