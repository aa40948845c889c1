# E9: one passing disk error failed a job on a netCDF-4 file, if the command named a pipe

Found by a tester of the fixes.

**How it showed.** With `--patches /dev/stdout`, an error at 4 of the first 14 reads gave "not recognized". So did an import with `--legend /dev/stdin`.

**Cause.** Only a [new process](bug-k22-hdf5-broken-handle.md) gets over that error, and we started none if any argument named a pipe.

**Fix.** What counts now is whether bytes have gone to a stream. A legend is the only input that may be a pipe, and the new process gets a copy of it.

**Tests.** `test_e9_*` in `tests/regressions/test_damaged_maps.py`.

**Cost.** A message about a piped legend names its copy, such as `/dev/fd/3`.

**Second reader.** With both the legend and the table in pipes, an error at each of the first 16 reads gave the same table and names.
