# S312: after a restore, a long request that was duly collected is called a loss, and a whole copy of the store is refused

Found by the independent test of the store's fixes.

**How it showed.** A job with a long request ended, a backup was taken, and the request was collected in its due time. After a restore of that young backup, `store check` gave status 1 and `missing uploads/ID/request`, and `GET /v1/jobs/ID/request` gave 500 in place of 410. On a whole copy of the store, the node called the copy incomplete and answered 503, also to reads, and still did so after the request's time would have run out. With nightly backups, that takes only a job that ended one term before the night.

**Cause.** `add_long_requests` and `is_request_kept` go by the upload's tombstone, whose time went back with the ledger's clock. The review after a take-over does not look at closed uploads, and the collector leaves no note for them. The check of a new place also comes before that review.

**Test.** `test_s312_` in `tests/regressions/backups/test_collected_since_a_backup.py`.

**Cost.** One more PUT, listing and later DELETE for each collected request. See [the fix](s312-collected-since-a-backup.md).
