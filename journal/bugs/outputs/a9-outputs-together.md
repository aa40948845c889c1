# A9: a job that failed had already replaced some outputs

Found by an outside reviewer of 0.2.0.

**How it showed.** A slip in `--regions-out` was noticed after the other files were in place. Ctrl-C left the folder of `import --to`.

**Cause.** Each output was completed and renamed by itself, and an import was unknown to the handler of signals.

**Fix.** `Publication` stages every output before the job, flushes them all, renames them all and flushes their folders. If a rename fails, it takes
back the others. A shapefile's `.shp` leaves first and arrives last. A `Cleanup` now also runs for imports, on SIGHUP, on a broken pipe and when
memory runs out.

Running eight jobs under 60 limits on memory then showed four more ways to leave a hidden folder. GDAL aborted, its driver of shapefiles followed a null
pointer, zstd's lack of memory broke a check, and `synth` waited for ever for a thread that GDAL could not start. A crash now cleans up too, and ends
with status 1 if an allocation has just failed. `synth` deflates on its own threads. Starting spare threads first did not help, since GDAL starts its own late.

**Tests.** `test_a9_*` in `tests/regressions`. `tests/cli/test_publishing.py` kills a job at each of its renames, makes each fail, and sends each
signal. The test of an interrupted import expected Ctrl-C to leave files; it now sees a pack before the signal, and none after.

**Cost.** One more flush for each output. SIGKILL between two renames can leave an output with side files absent, with its old files in the hidden
folder. Nothing clears the folders that SIGKILL leaves, since on a shared disk a dead job cannot be told from a live one.

**Second reader.** Sent SIGINT, SIGTERM, SIGHUP and SIGKILL at 32 random moments of a job with three outputs, and each to an import. The outputs were
all old or all new, and only SIGKILL left a folder.

**Second reader.** Sent the signals of a crash at 28 moments. Six left the hidden folders, since the clean-up can wait for the lock of `malloc` (E8).
