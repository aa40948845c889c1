# Q105: `job:ID` was refused on the job's own maps

Found by the independent test of queries.

**How it showed.** A job on two grids could not lend its regions to the second.

**Cause.** Only the first layer's polygons were kept with the result, and only the first map was compared.

**Fix.** Those of each grid are kept, and each of the job's maps is compared.

**Tests.** `test_q105_` in `tests/regressions`.

**Cost.** One listing for each further layer, and one copy for each further grid. `store check` follows only the first grid's copy; if another is lost, `job:ID` says that it is no longer kept.
