# O204: lowering `collect_every_seconds` made results expire early

Found by the independent test of the operator's tools.

**How it showed.** After a restart with 1 in place of 20, a result that was due after 80 s gave 410 after 78 s.

**Cause.** A record has the clock's last reading before its event. Expiries made up for that with today's step, not with that of the time.

**Fix.** The clock's record keeps, for each length of step, the last reading that it gave. Results, jobs, keys and uploads all count from the longest step that can have followed their reading. Keeping only the longest step ever would have delayed every later expiry too.

**Test.** `test_o204_` in `tests/regressions/requests/test_time_in_the_trash.py`.

**Cost.** A further field in the clock's record.

**What is left.** Earlier releases noted no steps, so the setting should not be lowered in the same restart as the upgrade.
