# E8: a crash within malloc left the hidden folders

Found by a tester of the fixes.

**How it showed.** 6 of 28 signals did, after a wait of 5 s. No output was harmed.

**Cause.** The clean-up freed memory, and so waited for the lock that the crashed thread held.

**Fix.** It frees nothing to the heap. A crash in the very making or removing of a folder can still leave that, as can SIGFPE and SIGILL, which have no handler.

**Tests.** `test_a_crash_within_malloc_leaves_no_hidden_folder` in `tests/cli/test_publishing.py`.

**Cost.** None.

**Second reader.** 24 crashes by SIGABRT, SIGBUS and SIGSEGV, while GML, Parquet and a GeoTIFF were written, left no folder.
