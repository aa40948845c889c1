# S207: an import failed with the former error of a `credential_process`

Found by the independent test of the store's fixes. No release had it.

**How it showed.** A process failed once, was mended, and then took 8 s. The next import failed with the old error.

**Cause.** [The fix of S108](s108-hung-credential-process.md) gave later callers the last error after 3 s, and that one was final.

**Fix.** While a search runs, that error counts as an outage.

**Test.** `test_s207_` in `tests/regressions/sources/test_keys_and_names_of_a_source.py`.

**Cost.** None.
