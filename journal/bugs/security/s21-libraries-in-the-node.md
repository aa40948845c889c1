# S21: GDAL and PROJ handled a stranger's bytes inside a node

An outside reviewer of 0.2.0 named this as the common cause of S1, S2, S6, S9 and S11.

**How it showed.** Each of those was mended by a check before the library saw the bytes. Testers then got past four of the checks: X1, X2, X5 and Y2.

**Cause.** The libraries ran beside the node's secrets, on no meter, and could not be stopped.

**Fix.** `load_gdal()` fails in a node. The twelve operations of `raster/sandboxed/operations.h` run in child processes instead: imports, polygons, and four questions about a map's CRS.
`sandbox/sandbox.h` explains those, and [SECURITY.md](../../../SECURITY.md#the-sandbox) says what they can do. The earlier checks stay, since they refuse sooner and say more.

- A sandbox is `/proc/self/exe` executed again. So it has none of the node's memory, and is of the node's version even after an upgrade.
- The node watches its resident memory and kills it. A tight `RLIMIT_DATA` would be simpler, but GDAL and PROJ may go on without a table or a CRS if `malloc` fails. So that limit lies at over twice the real one.
- Requests have no effects, so one whose sandbox is killed goes to a new one. A sandbox that keeps being killed is an outage, which a job waits out.
- The kernel kills a child when the *thread* that started it ends, so all are started by one that lasts.
- It is not among a node's `pids`. The tests' measures of memory and time look for it.

**Tests.** `tests/unit/sandbox` has a sandbox crash, spin, grow, and try to reach files, hosts and processes. `test_s21_` in `tests/regressions` sends every kind of request to a cluster,
and kills, crashes and cancels its sandboxes. Polygons in 99 pairs of CRSs gave the same results as before.

**Cost.** One control node and four workers of one core, before and after in turns. The machine's 32 cores were at a load of 108 to 130, so trust the core-seconds more than the waits. Medians, with ranges:

| | Runs | Seconds before | After | Core-seconds before | After |
|---|--:|--:|--:|--:|--:|
| Import of a GeoTIFF of a million cells | 7 | 0.15 (0.12 to 0.49) | 0.50 (0.47 to 0.68) | 0.05 | 0.35 |
| Of 1.07 billion cells, in 79 MB | 5 | 1.71 (1.65 to 1.92) | 2.39 (2.35 to 2.44) | 4.3 | 6.2 |
| 3,000 polygons of 64 vertices in another CRS, job after job | 9 | 0.46 (0.37 to 0.51) | 0.48 (0.44 to 0.71) | 0.47 | 0.55 |
| The same after a pause, which needs a new sandbox | 5 | 0.40 (0.38 to 0.47) | 0.63 (0.61 to 0.70) | 0.46 | 0.71 |

Each new sandbox loads GDAL, and cells are copied through a socket. A task also reads its tiles' headers one at a time, where it read up to 16 at once. That slows the first pass
over a large folder on a distant server, by how much was not measured. A node no longer fetches PROJ's grids from the network.

**Second reader.** Compared 20 kinds of map with polygons and points, 38 URLs and seven places for PROJ's grids with earlier versions or `run`, and killed, crashed and paused sandboxes and workers during 63 imports,
whose digests were all right. The wheel works without root. But a folder of tiles with 38 bands passed the limit on memory ([Y20](../limits/y20-idle-tiles.md)), `PROJ_AUX_DB` was ignored ([Y21](../reading/y21-proj-settings.md)), a node could start no sandbox
once pip had replaced its wheel ([Y22](../upgrades/y22-moved-program.md)), and one user's idle sandbox starved another's import on a worker of one core ([Y23](../limits/y23-starved-import.md)). All four are mended.
