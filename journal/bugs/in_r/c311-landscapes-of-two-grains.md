# C311: `calculate_lsm` refused landscapes whose cells differ

**Found by** the independent test of the fix of [C208](../metrics/c208-sizes-in-cells.md), which caused it.

**How it showed.** A map and its aggregate, the usual study of grain, were refused for an edge depth that the user had not given.

**Cause.** landscapemetrics' default depth of one cell was sent with a series.

**Fix.** That package defines the depth in each landscape's own cells. So after this refusal, `calculate_lsm` counts the maps one by one. Doing so always would lose a series' other checks.

**Test.** `tests/regressions/in_r/test_lsm_at_two_grains.py`.

**Cost.** A list of paths and SpatRasters whose cells differ is counted twice. A pattern on a cluster is still refused.
