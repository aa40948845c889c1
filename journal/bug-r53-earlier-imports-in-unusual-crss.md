# R53: an import by 0.2.0 in an unusual CRS keeps its wrong numbers (open)

Left by the fixes of [L51](bug-l51-earlier-imports.md) and [R52](bug-r52-rotated-pole-did-not-wrap.md).

**How it showed.** In `+proj=gall +R_a`, `enn_mn` is 28,059 km on the old import and 231 km on its file. In `+proj=ocea` it is 39,682 km and 348 km. With a rotated pole, one patch counts as two.
Mercator with `+R_A +k` and Miller with `+R_V` agreed with their files, since a GeoTIFF does not keep those options.

**Cause.** A node cannot load PROJ, and `period_in_wkt` knows only the usual projections.

**What was mended.** The rotated pole. Its turn is in the unit of its CRS, so reading the manifest now finds that it wraps. That costs nothing.

**Why the rest is open.** These ways were weighed, and none was built:

- More formulas would shorten the list but not end it, and a wrong one would also change new imports. `ocea` is cylindrical only in some aspects.
- A refusal cannot be aimed. Such a manifest looks like that of a new import in a projection with no way round, so it would hit ordinary world maps.
- A whole mend must ask PROJ, in a sandbox, and write the answer into a new manifest. That was too large to do safely in the time left.

**Tests.** `test_r53_`, and `test_r52_` for the mended part, in `tests/regressions/test_cylindrical_maps.py`, on folders that 0.2.0 wrote.

**Attacked.** A tester read the change and ran its tests. The case that moved to `test_r52_` asks the same of the same import, exactly, and may no longer fail.
