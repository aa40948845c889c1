# U105: a mask's rule that named its no-data value kept none of those cells

Found by the independent test of public reports.

**How it showed.** `loss.tif:0,21..` gave 121.5 ha for 3,352.5, since the file declares 0 as no-data.

**Cause.** Nothing compared the rule with that value.

**Fix.** A rule that has it as a class or as the end of a range is refused, with the command that removes the declaration.

**Tests.** `test_u105_*`, and `test_a_masks_rule_*` in tests/cli/test_every_role.py.

**Cost.** None.
