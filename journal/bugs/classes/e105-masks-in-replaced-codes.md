# E105: a mask's rule was applied to codes that its import had replaced

Found by the independent test of edits.

**How it showed.** After heights were imported as 1 and 2, `--mask 'dem:..<500'` kept every cell.

**Cause.** Nothing compared the rule with the mask's import.

**Fix.** A rule is refused if it names a value that the import has removed, also as the end of a range. So is one whose range holds a value that the import has moved out of it, and the usual rule if 0 has become a class.

**Tests.** `tests/cluster/test_same_codes.py`.

**Cost.** None.
