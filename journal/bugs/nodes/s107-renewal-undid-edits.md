# S107: `init --renew` undid edits of the store's settings

Found by the independent test of buckets and deployment.

**How it showed.** After the endpoint had been edited, or keys had given way to roles, a renewal with the first options wrote the old values again.

**Cause.** Only the store's location was compared with the file in use.

**Fix.** Every option for S3 but the keys must agree with that file, and what no option says is carried over. Taking the file's values in silence would have ignored an option that was meant.

**Test.** `test_s107_` in `tests/regressions/nodes/test_operating_on_a_bucket.py`.

**Cost.** A renewal with outdated options is refused.
