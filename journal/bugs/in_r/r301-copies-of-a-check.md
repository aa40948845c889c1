# R301: Python and R had their own check of maps that they count one by one

**Found by** the author of the fix of [N314](../regions/n314-cells-of-cylindrical-maps.md).

**How it showed.** Two Mercator maps with cells of 30 m got 219 and 576 ha of core, at depths of 185 and 300 m. As files in one command, they were refused.

**Cause.** Each client compared the results' cell sizes and transforms itself, and the copies had fallen behind.
They also took a `bbox`, a `window` or shapes without a CRS on maps in two CRSs, and a `group` on maps that name a code differently.

**Fix.** The client names an empty file with `--series`. Each command adds its map's description, and puts it through the checks that one command has for several maps. The copies are deleted.
R sends a census of one cluster's maps as one request. For any other list with a cluster's maps, it adds the grids that the cluster gives, and asks `patchcensus series`.

**Other ways.** Writing all arrays first would take the disk space of the whole series. Judging the results afterwards would lack the maps' sizes and the shapes' CRSs, and would refuse only when all is counted.

**Test.** `test_r301_` and `tests/regressions/classes/test_maps_counted_apart.py`.

**Cost.** Each command reads the descriptions of the earlier maps. With 199 of them, a small map took a median of 89 ms of processor time, against 88 ms without the file (15 runs each, in turns).
These clients need a program that knows `--series`. In R without the program, tables of patches of a cluster's maps with different grids are refused if the job has a place or a size.
The names of classes are not compared for a cluster's maps that are counted one by one.
