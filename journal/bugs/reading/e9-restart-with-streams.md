# E9: one passing disk error failed a job on a netCDF-4 file, if the command named a pipe

Found by a tester of the fixes.

**How it showed.** With `--patches /dev/stdout`, an error at 4 of the first 14 reads gave "not recognized". So did an import with `--legend /dev/stdin`.

**Cause.** Only a [new process](k22-hdf5-broken-handle.md) gets over that error, and we started none if any argument named a pipe.

**Fix.** The new process goes on with each stream where the old one stopped (`cli/stream_progress.h`). A legend is the only input that may be a pipe, and the new process gets a copy of it.

**What failed.** At first we only started again if no stream had been opened. But a VRT's member is opened once more after the table's header has gone out.

**Tests.** `test_e9_*` in `tests/regressions/store/test_damaged_maps.py`.

**Cost.** Each stream gets a checksum, at some gigabytes a second. A message about a piped legend names its copy, such as `/dev/fd/3`.

**Second reader.** With both the legend and the table in pipes, an error at each of the first 16 reads gave the same table and names.

**Second reader.** With an error at each of 20 moments, tables of 400 kB to a file behind `/dev/stdout`, and to two named pipes, were the same bytes.
