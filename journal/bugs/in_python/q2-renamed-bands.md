# Q2: a DataArray whose bands were renamed crashed, or lost its file's mask

Found by a tester of the fixes.

**How it showed.** Names gave a `ValueError`, and years counted the hidden cells. The fix of I15 caused both.

**Cause.** A band's label was taken for its number in the file.

**Fix.** Any other label is checked against the first band's mask.

**Tests.** `test_q2_...` in `tests/regressions/clients/test_client_corners.py`.

**Cost.** None.

**Second reader.** Tried bands labelled with text, years and dates, and a renamed dimension. The mask was applied, or the array refused.
