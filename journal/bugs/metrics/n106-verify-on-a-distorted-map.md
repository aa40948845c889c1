# N106: `verify --region-table` refused a metric that nobody named

Found by the independent test of the core's numbers.

**How it showed.** On a distorted map, `run` wrote the table, and `verify` refused the metric `ca`.

**Cause.** The table puts the default metrics into the job of each batch. The plain labeler checked the whole job again, and took them as named.

**Fix.** The plain labeler checks only its window. `open_inputs` has checked the job as it was asked.

**Tests.** `test_n106_` in `tests/regressions`.

**Cost.** None.
