# B76: what a paused node deleted had no time left in the trash

Found by a tester of the API.

**How it showed.** A control node was paused for longer than `trash_expiry_seconds`, with deletes under way. On waking it committed them and answered 204, and those sets of regions could not be restored.

**Cause.** The time in the trash counted from the ledger's clock as it was when the change was planned. The other nodes moved the clock meanwhile.
The same was true of an overwrite, the end of a job, the expiry of a result, the start of an upload, receipts and freed names.

**Fix.** Each of these transactions holds only if the clock has not moved, and is otherwise planned again.

**Test.** `LateCommitTest` in `tests/unit/control/late_commit_test.cpp`.

**Cost.** A change that meets a step of the clock, by default once a minute, takes two more round trips to the ledger.

**Attacked.** A tester ran the finder's script, and had eight clients change names and end jobs while the clock moved four times a second. Nothing was lost or starved.
