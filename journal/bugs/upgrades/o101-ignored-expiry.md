# O101: a token never expired if control nodes of 0.3.0 made it

Found by the independent test of the operator's tools.

**How it showed.** `tokens create --expires 1s` printed a token that still worked 5 s later.

**Cause.** 0.3.0 ignores the members of a request that it does not know.

**Fix.** The command checks that the answer has every member that it asked for. Otherwise it revokes the token, does not print it, and fails.

**Test.** `test_o101_` in `tests/regressions/upgrades/test_across_releases.py`, with the real 0.3.0.

**Cost.** None.
