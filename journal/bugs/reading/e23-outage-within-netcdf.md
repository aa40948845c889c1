# E23: a disk's outage further on in a netCDF file was reported as damage

Found by the builder of [E9](e9-restart-with-streams.md). The page of limits had excused it.

**How it showed.** A disk gave the first 2 MB of a file, and failed for the rest for 2.5 s. The import failed with "truncated or corrupt", against promise 26.

**Cause.** The library reads for itself, and hides the disk's error. To tell an outage from damage we read only the file's first bytes.

**Fix.** Before the last attempt we read all of the file, and wait out what fails.

**Tests.** `test_e23_*` in `tests/regressions/store/test_damaged_maps.py`.

**Cost.** A netCDF or HDF file that really is damaged is read through before it is refused.

**Second reader.** An outage in the second half cost only time for a deflated variable named with `NETCDF:`, and for a file beneath a VRT.
