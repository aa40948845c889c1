# R53: an import by 0.2.0 in an unusual CRS kept its wrong numbers

Left by the fixes of [L51](l51-earlier-imports.md) and [R52](r52-rotated-pole-did-not-wrap.md).

**How it showed.** In `+proj=gall +R_a`, `enn_mn` was 28,059 km on the old import and 231 km on its file. In `+proj=ocea` it was 39,682 km and 348 km.

**Cause.** The way round was worked out from the text of the CRS, and `period_in_wkt` knows only the usual projections.

**Fix.** Opening an import now asks PROJ where the text does not tell, as reading a file does. A node asks a sandbox, and remembers the answer.
It does not ask about a projection that is never cylindrical, such as UTM or Albers, or about a map that spans under a tenth of the Earth's radius.

**Tests.** `test_r53_*`, on folders that 0.2.0 wrote. `test_q55_a_clusters_*` has such a map on a cluster.

**Cost.** A wide map in any other projection, old or new, needs GDAL when it is opened, which takes about 0.1 s and 33 MB once in each process. If no sandbox can start, its jobs wait.

**What failed.** More formulas would have shortened the list but not ended it. A refusal could not be aimed, since such a manifest looks like any other.

**Attacked.** A tester compared old and new imports in `ocea` and Winkel tripel with their files. It held. A sandbox that cannot start was not tried.
