# N209: degrees under `x` and `y` were taken for metres

Found by following up K123, whose rule covered only `--points`.

**How it showed.** On a projected map of the world, `--at` and `--points` answered for the cells at the origin. On a local map, `--at` was refused, but without the cause.

**Cause.** `--at` did not ask the rule. And the rule let all points pass on any map that holds its origin.

**Fix.** Both ask `regions/bare_points.h`. It also refuses points that could all be degrees on a map of over 100 km each way, unless they are the origin itself.

**Tests.** `tests/cli/test_bare_points.py`.

**Cost.** On such a map, sites that all lie within some 100 m of the origin need a CRS.
