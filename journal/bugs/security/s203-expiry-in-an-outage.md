# S203: a token did not expire while the store's folder was away

Found by the independent test of the store's fixes.

**How it showed.** It still read lists 30 s after its date. So did one request after all nodes had been paused across the date.

**Cause.** A node without its folder answers reads, but may not write its note of the date.

**Fix.** A node whose clock is past the date, and whose note is not in the record, answers 503 if it lacks its store or the date is over 5 s ago.

**Test.** `test_s203_` in `tests/regressions/security/test_tokens_in_an_outage.py`. The pause has no test.

**Cost.** A node whose clock jumps ahead answers 503 for such tokens until its next poll.
