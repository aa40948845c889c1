# R302: `--geoparquet` beside a CSV table was ignored

It was a lead of the independent test of the core's numbers.

**How it showed.** `run --patches table.csv --geoparquet` wrote the same table as without the option, and said nothing.

**Cause.** Only a Parquet file takes the points. A first refusal also hit `--keep-patches`, whose empty path passed for CSV, and was taken back.

**Fix.** The command line refuses the option if all tables of patches that it writes are CSV. An empty `patch_classes`, which kept every class, is refused too, by every route.

**Tests.** `test_r302_` in `tests/regressions/regions/test_geoparquet_beside_csv.py`, `tests/cluster/test_idle_options.py`, and `test_geoparquet` in `test_every_option.py`.

**Cost.** None in time. On one machine, R's `patch_table()` and Python without pyarrow read CSV, so they now get that refusal.
