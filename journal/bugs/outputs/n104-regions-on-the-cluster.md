# N104: `--regions-out` asked for the `--regions` that was given

Found by the independent test of the core's numbers.

**How it showed.** With a map of zones or a stored set, the message was "--regions-out needs --regions or --grid".

**Cause.** The check knew only files and grids.

**Fix.** The message says that the shapes must be in a local file.

**What else was considered.** The job's outlines could be fetched. But they lack the attributes, may be cut to fit the map, and a query has none.

**Tests.** `test_n104_` in `tests/regressions`.

**Cost.** None.
