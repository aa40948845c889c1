# Some options were passed over in silence, and some jobs were accepted only to fail

Found by the independent tests of the core's numbers and of edits, as leads.

**How it showed.** Each of these ended well, or failed late.

| Request | Now |
|---|---|
| `--geoparquet` without a table | Refused. Refusing it with CSV too hit `submit --keep-patches` and the clients, so that was taken back. |
| `--region-field` with a raster of zones | Refused |
| `import --from` with `--reclass`, `--fill`, `--nodata` or `--band`, and no tile | Refused |
| `rank --to-class 1` for the first group, on a map without the class 1 | Refused |
| `rank --metrics shdi,ca` | The table has `shdi`, and follows it |
| A named size in a window of a distorted map; a legend whose class is the map's no-data | 400, in place of a failed job |
| `--radius`, `--similarity`, `--contrast` or `--max-classes` that no chosen metric uses | Refused. A radius also counts as used by a patch table, which it gives its ids. |

**Cause.** Each option was read where it is used, and nowhere else.

**Fix.** As in the table.

**What else was tried.** At first the last row only got a warning, since scripts keep one set of options while they vary the metrics. Such a script must now leave the option out.
The page and R's `calculate_lsm` do so by themselves. The command line and the API ask `census/idle_options.h` as a request arrives, so stored jobs still run.

**Tests.** `tests/cluster/test_idle_options.py` and `test_same_codes.py`.

**Cost.** Those two kinds of job read their map's manifest before they are accepted.

**Still open: R302.** `run --patches rows.csv --geoparquet` writes no points, and says nothing. See `test_r302_*` in `tests/regressions/regions/test_geoparquet_beside_csv.py`.
