# S315: Behind a proxy that compresses, one break failed a download

**Found by** the independent test of the fix of [O206](../in_r/o206-downloads-begun-afresh.md), which caused it.

**How it showed.** `labels` and R said that the job's file had changed.

**Cause.** The first answer had the tag of the compressed form, and the rest had that of the plain one.

**Fix.** A compressed answer is not resumed by a range, but fetched whole again.

**Test.** `tests/regressions/outputs/test_downloads_behind_a_compressor.py`.

**Cost.** Behind such a proxy, a download needs one connection that lasts.
