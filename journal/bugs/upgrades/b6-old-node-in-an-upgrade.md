# B6: during an upgrade, a node of 0.2.0 can still undo a delete

Found by the tester who made [the second check of the promises](../../checks/promise-check-2.md), in its trial `upgrade` with seed 82003.

**How it showed.** Three late imports gave a deleted name a map again. A node that still ran 0.2.0 ended each of them.

**Cause.** That is [C22](../requests/c22-free-names.md), in the old program. It reads neither the record of a freed name nor the request's `free_since`.

**No fix is possible in the new program.** An old node ends the imports that it accepts itself, and asks no other node. The bug ends with the upgrade's last control node,
and the control nodes now [upgrade together](../../upgrades.md). No test is in the suite, because it would need the old program.

**Cost.** None, since the program did not change.
