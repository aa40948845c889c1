# S21: GDAL and PROJ handled a stranger's bytes inside a node

An outside reviewer of 0.2.0 named this as the common cause of S1, S2, S6, S9 and S11.

**How it showed.** Each of those was mended by a check before the library saw the bytes. Testers then got past four of the checks: X1, X2, X5 and Y2.

**Cause.** The libraries ran beside the node's secrets, on no meter, and could not be stopped.

**Fix.** `load_gdal()` fails in a node. The twelve operations of `raster/sandboxed/operations.h` run in child processes instead: imports, polygons, and four questions about a map's CRS.
`sandbox/sandbox.h` explains those, and [SECURITY.md](../SECURITY.md#the-sandbox) says what they can do. The earlier checks stay, since they refuse sooner and say more.

- A sandbox is `/proc/self/exe` executed again. So it has none of the node's memory, and is of the node's version even after an upgrade.
- The node watches its resident memory and kills it. A tight `RLIMIT_DATA` would be simpler, but GDAL and PROJ may go on without a table or a CRS if `malloc` fails. So that limit lies at over twice the real one.
- Requests have no effects, so one whose sandbox is killed goes to a new one. A sandbox that keeps being killed is an outage, which a job waits out.
- The kernel kills a child when the *thread* that started it ends, so all are started by one that lasts.
- It is not among a node's `pids`. The tests' measures of memory and time look for it.

**Tests.** `tests/unit/sandbox` has a sandbox crash, spin, grow, and try to reach files, hosts and processes. `test_s21_` in `tests/regressions` sends every kind of request to a cluster,
and kills, crashes and cancels its sandboxes. Polygons in 99 pairs of CRSs gave the same results as before.

**Second reader.** Compared 20 kinds of map with polygons and points, 38 URLs and seven places for PROJ's grids with earlier versions or `run`, and killed, crashed and paused sandboxes and workers during 63 imports,
whose digests were all right. The wheel works without root. But a folder of tiles with 38 bands passed the limit on memory ([Y20](bug-y20-idle-tiles.md)), `PROJ_AUX_DB` was ignored ([Y21](bug-y21-proj-settings.md)), a node could start no sandbox
once pip had replaced its wheel ([Y22](bug-y22-moved-program.md)), and one user's idle sandbox starved another's import on a worker of one core ([Y23](bug-y23-starved-import.md)). All four are mended.
