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
| `--radius`, `--similarity`, `--contrast` or `--max-classes` that no chosen metric uses | The result says so |

**Cause.** Each option was read where it is used, and nowhere else.

**Fix.** As in the table.

**What else was considered.** Refusing the last row too. Those options change no figure, and scripts, the page and the simulator keep one set of options while they vary the metrics.

**Tests.** `tests/cluster/test_idle_options.py` and `test_same_codes.py`.

**Cost.** Those two kinds of job read their map's manifest before they are accepted.
