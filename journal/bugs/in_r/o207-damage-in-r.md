# O207: R reported a damaged output as an outage

**Found by** the independent test of the operator's tools.

**How it showed.** After 30 s, "No control node answers".

**Cause.** A stream cannot say why it broke off, and R never asked.

**Fix.** Once a round of tries gets no further, R asks with `?check=1`, as the other clients do.

**Test.** `test_o207_` in `tests/regressions/outputs/test_interrupted_downloads.py`.

**Cost.** None.
