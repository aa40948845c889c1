# R51: a full store is emptied without a notice (open)

Left by the fix of [O53](bug-o53-former-ledger-deletes.md).

**How it showed.** A full bucket refused the notice, and the collector was paused in its first removal. A new ledger then restored that map from its trash, though the removal could still land.

**Cause.** A full store must be emptied, or it stays full. A bucket that fails stamps and notices with anything but 429 or 503 counts as full too, since not all give the reason.

**Why it is open.** A mend needs a notice that takes no room, such as the removal of a marker that each folder was given beforehand. That changes the format, and folders of 0.2.0 have no marker. It was not tried, for lack of time.

**Test.** `test_r51_` in `tests/regressions/test_former_collectors.py`.
