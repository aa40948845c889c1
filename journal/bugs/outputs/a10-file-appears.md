# A10: a file that appeared during the job was replaced

Found by an outside reviewer of 0.2.0.

**How it showed.** Two jobs with one output both ended with 0, and one result was gone.

**Cause.** The name was checked only at the start.

**Fix.** `Publication` checks again under a lock on the folder, and renames with `RENAME_NOREPLACE`, or by a new link where that flag is lacking.

**Tests.** `test_a10_*` in `tests/regressions`, and `test_a_file_that_appears_meanwhile_stops_every_output` in `tests/cli/test_publishing.py`.

**Cost.** The second job's work is lost.

**Second reader.** Raced three jobs for one name 25 times, in five formats, and made side files appear during a job. One job won each race, and no file was
replaced.
