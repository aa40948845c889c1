# H324: a repeat across the upgrade gets 400 though its key has made a job

**Found by** the independent test of the later cluster fixes.

**How it showed.** 0.3.0 or 7bab56d9 accepts a job with an option that no metric uses. After the upgrade, the same request with the same `Idempotency-Key` gets 400, which says that no job was made. But the job runs and is done. A client whose answer was lost in the upgrade's outage meets this. With a metric that uses the option, the repeat gets the job.

**Cause.** `submit_census` calls `check_no_idle_options` before admission looks up the key. The refusal of `regions` beside `points` comes too early in the same way.

**Fix.** Admission now gives the refusal of an idle option, after it has looked up the key. So it does for `regions` beside `points`. A refused request with regions gets its `region_field` before it is hashed, as the accepted one did.

**Test.** `test_h324_` in `tests/regressions/upgrades/test_repeats_across_an_upgrade.py`, with a control case, and the repeats in `test_pending_as_fresh.py` beside it.

**Cost.** Such a refusal waits for the ledger. That was not timed.
