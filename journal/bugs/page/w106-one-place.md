# W106: a window counted another place in a year that has another grid

Found by the independent test of the page. This entry is about the program.

**How it showed.** A map and a cut of it gave 42% and 48% for one window, with no warning. The manual only advised against it.

**Cause.** Each layer was fitted to its own map, and nothing compared the places.

**Fix.** `census/same_place.h` compares each map with the first. It refuses a window, a grid or a bbox that is other ground there, and shapes without a CRS on maps whose CRSs differ.
A cluster's records hold no CRS, so a job on several maps now reads their manifests before it is accepted, and is bound to the versions that it read.

**What else was considered.** Refusing all of these on any two grids is simpler, but would refuse sound requests: a bbox, or a drawn outline, is one place on all maps of one CRS.
Letting every grid with an origin pass is wrong. Its lines are the same, but its squares are numbered from each map's corner, so `r0c0` would still be two places.

**Test.** `tests/cluster/test_same_place.py`, through `run`, `verify`, a job and a query.

**Cost.** A job on several maps waits for one read of the ledger, and of each manifest that its node has not seen. It shares the limit on jobs whose regions are being placed.
