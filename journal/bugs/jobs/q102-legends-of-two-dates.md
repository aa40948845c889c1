# Q102: `change` read the later map by the earlier one's legend

Found by the independent test of queries.

**How it showed.** The later map's no-data counted as a loss of forest. The other way round, a crop was left out as no-data.

**Cause.** A job has one legend, and admission took the first map's.

**Fix.** It takes the names and the no-data of both. Where that would be wrong for either map, by the classes that its manifest lists, [the comparison of codes](u102-names-of-two-dates.md) refuses the job.

**Tests.** `tests/cluster/test_same_codes.py`.

**Cost.** None.
