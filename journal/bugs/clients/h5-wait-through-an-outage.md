# H5: `--wait` gave up after 8 s if the outage began first

Found by an outside reviewer of 0.2.0.

**How it showed.** `result`, `status` and `patches` with `--wait` exited with 3 when started during an outage.

**Cause.** Only the polls had the five minutes of patience, and not the first request or the download.

**Fix.** With `--wait`, every request about an acknowledged job has them.

**Test.** `test_h5_the_command_line_waits_for_an_acknowledged_job_through_an_outage`.

**Cost.** With a wrong address in `PATCHCENSUS_SERVER`, these commands take five minutes to say so.

**Second reader.** With a wrong token or an unknown job, `result --wait` still ends at once.
