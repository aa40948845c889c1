# A11: `--regions-out` drew a grid on another map

Found by an outside reviewer of 0.2.0.

**How it showed.** After another map took the name, a repeated `submit` gave the old metrics new squares, or aborted.

**Cause.** The command asked the cluster for the map by its name.

**Fix.** The squares and the CRS come from the result itself, and the map is not asked for. That also holds for polygons without a CRS.

**Tests.** `test_a11_*` in `tests/regressions`.

**Cost.** None.

**Second reader.** Repeated ten jobs after the map was replaced, with windows, turned and oblong cells, degrees and no CRS. Each layer was the same as that of
`run`.
