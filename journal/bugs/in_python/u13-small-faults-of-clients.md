# U13, U14, U15: a field in another case, impatience after a job's end, and foreign exceptions

Found by a tester of the clients.

**How they showed.** `--region-field name` took the field `NAME` if GeoJSON had both (U13). Python and R gave up on an outage of 40 s that began as they asked for the result,
and R on the first break of a long download (U14). Three mistakes raised exceptions that were not ours (U15).

**Cause.** OGR looks fields up without regard to case. Only the polls had the patience for an outage, and R timed a download from its start.

**Fix.** The exact name comes first. The result, and in R the outputs, are waited for as the job is. R's time begins again when a download gets further than before.
A folder that cannot be written, a missing `ca_file` and a value that JSON cannot hold are `BadInput`.

**Tests.** `test_u13_*`, `test_u14_*` and `test_u15_*`. Those of U14 shorten the usual patience, so that an outage of 4 s outlasts it.

**Cost.** None.

**Second reader.** Tried `NAME` beside `name` in each client and in `--regions-out`, and an outage as R asks for a map or for its style. All were right.
