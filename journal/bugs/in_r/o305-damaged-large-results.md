# O305: Python and R called a damaged large result an outage

**Found by** the independent test of the operator's tools.

**How it showed.** With a damaged part beyond the first 16 MiB, Python tried for 299 s and said that no control node answers. So did R, after 30 s.

**Cause.** A stream cannot say why it broke off. Both asked a node to look for damage only for outputs.

**Fix.** They do so for a result too, once it has broken off twice.

**Test.** `tests/regressions/outputs/test_damaged_large_results.py`.

**Cost.** On a line that breaks, a node reads the result once more.
