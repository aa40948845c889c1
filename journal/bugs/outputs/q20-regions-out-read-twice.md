# Q20: `--regions-out` joined metrics to the attributes of a later file

Found by a tester of the clients, who read the code.

**How it showed.** A file of regions was replaced while `submit --wait` waited. The GeoPackage had the old polygons and their metrics, with the new file's attributes. `run` did the same.

**Cause.** The attributes were read in a second pass, after the job.

**Fix.** One pass reads both, from one version of the file.

**Tests.** `test_q20_*`.

**Cost.** With `--regions-out`, the attributes are held in memory while the job runs.

**Second reader.** Tried `--regions-out` in `run` and `submit` with a sequence, dates, and fields that differ only in case. The attributes were right.
