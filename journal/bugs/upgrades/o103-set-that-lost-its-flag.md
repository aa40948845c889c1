# O103: a large set that 0.3.0 had restored crashed a control node

Found by the independent test of the operator's tools.

**How it showed.** After a time on 0.3.0, with a delete and a restore of a paged set, a query on that set ended the node.

**Cause.** 0.3.0 rewrote the record without `is_paged`. The set's binary directory was then parsed as JSON that had already been checked.

**Fix.** `read_region_set` tells a directory by its bytes, and reads its pages.
We first also gave such a set [the tag that 0.3.0 refuses](o102-misread-by-0.3.0.md). That made it worse: when an admin deletes a record that 0.3.0 cannot read, it does not go to the trash.

**Test.** `test_o103_` in `tests/regressions/upgrades/test_across_releases.py`, with the real 0.3.0.

**Cost.** A set that has lost its flag is read whole for a pick, so it is refused above 160 MiB. Adding it again mends that.
