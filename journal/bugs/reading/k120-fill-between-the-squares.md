# K120: fill between the squares of the sample was counted

Found by the independent check of what the documents admit.

**How it showed.** A bay of 0 with 4% of a million cells gave a class.

**Cause.** Only values that are never classes were watched for after the sample.

**Fix.** The job notes every value that it reads. Before the result or the map is shown, a suspect that the sample does not show inland is sought, up to 32 of its squares join the sample, and the same rule judges again. On a cluster each leaf of an import does so for its own part.

**What else was tried.** Weighing every cell would cost 30 ms for each million, several times the census.

**Tests.** `test_k120_*`, and `test_fill_that_the_sample_misses_*` in tests/cli/test_fill_of_any_value.py.

**Cost.** While such a value is in doubt, up to 256 chunks are read again. That refusal comes at the end of the job.
