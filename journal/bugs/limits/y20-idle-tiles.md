# Y20: the sandbox's limit refused a legal folder of tiles

Found by a tester who attacked [the fix of S21](../security/s21-libraries-in-the-node.md), which had caused it.

**How it showed.** Eleven tiles with 38 interleaved bands failed with "takes GDAL more than 576 MiB". 0.2.0 imported them.

**Cause.** A tile set kept 32 idle tiles open, and GDAL keeps the last block of each, with all its bands.

**Fix.** In a sandbox, idle tiles may hold 48 MiB, as the heap measures them, and headers are read one at a time. A call that passes the limit in a sandbox that has served before is tried again in a new one.

**Test.** `test_y20_` in `tests/regressions`, and `Sandbox.ACallDoesNotFailForTheMemoryOfEarlierOnes`.

**Cost.** Such tiles are opened again more often.

**Second reader.** A folder of 18 tiles with 100 interleaved bands, imported beside other large imports, had the digest of `run`.
