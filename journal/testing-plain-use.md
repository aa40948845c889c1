# The independent test of plain use

It compared d24cecde with a referee in NumPy, SciPy and scikit-image, and one route with another. The cluster had one control node, two workers and no faults.
The random jobs ran on strips of NLCD that cross a pack's border, on five kinds of grid. The scripts were not kept, so the seeds only identify the runs.

| What | Seeds | Verdict |
|---|---|---|
| 600 censuses with edits, masks, reclasses, barriers, mapping units, windows and regions, each by six routes | 200 each from 0, 1000 and 2000 | All agreed with the referee |
| 800 such jobs with outputs or other analyses, against a job, and against the referee's edited map or, for `rank`, single edits | 200 each from 3000, 4000, 5000 and 6000 | 705 agreed |
| 154 jobs on copies of a map: in feet, turned over, transposed, or rolled across the antimeridian | | Agreed |
| 15 chained `import --from`; tables and picks of 14,000 polygons | 3 | Agreed |
| Transitions, fates and a focal map, under a mask and a mapping unit, in four settings | | Agreed with the referee |
| 220 clips of seven real maps | 1 | Only the five without data were refused |
| About 75 commands, against 7bab56d9 | | No answer changed. The new refusals were as documented, but for N502 |
| About 160 calls from Python, R and QGIS, judged by eye | | N503 and N504 |

The other 95 of the 800 were the test's own errors. It gave 94 an option that their kind refuses, and applied one mapping unit 4-way for a job that is 8-way.
So only 16 jobs of density, 20 of `focal` and 10 of morphology count, and none of those checks the analysis's own definition.

The finds are N501 to N505, with tests in `tests/regressions/clients/test_plain_use.py`. Only N501 gives a misleading number.

## Leads

- Python's `at` numbers unnamed points from 1, while `points` names them by their index. A join of the two by name is wrong.
- With buffers, Python's `.regions` works on some routes, and on this machine says that there were no polygons.
- In R, `group = c(forest = 23:25)` makes three groups, since `c()` renames them. terra hides `query()` if it is loaded later.

## Not reached

Faults, the page, the limits of size, legends' files, mosaics, netCDF and remote sources, signals, and R on a cluster.
