# K22: one passing disk error made a sound netCDF-4 file "not recognized"

Found by an outside reviewer of 0.2.0.

**How it showed.** An error at 5 of the first 20 reads failed the run.

**Cause.** HDF5 keeps the broken handle, so every further attempt in that process fails.

**Fix.** If such a file answers our own read and is still not recognized, the command fails in good order and then starts itself again, up to three times.
It does not if an argument names a pipe, which cannot be read twice. Workers read only GeoTIFFs, so a cluster is not affected.

**Tests.** The test of K22 in `tests/regressions`. `tests/faults/test_sources.py` no longer excuses netCDF.

**Cost.** A file that really is damaged at its start is refused a second later.

**Second reader.** Made each of the first 14 reads fail. VRTs, warps and imports got over it. `NETCDF:"file":variable` did not, nor a job with a table on stdout
(E9).
Both are [now mended](e9-restart-with-streams.md).
