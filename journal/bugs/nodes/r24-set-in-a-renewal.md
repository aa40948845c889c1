# R24: a renewal with the first `init`'s options undid an edited setting

Found by a tester of backups and restores.

**How it showed.** A shorter expiry came back without a word. This is a hole in the fix of [O6](o6-renewal.md).

**Cause.** `--set` was applied on top of the settings in use.

**Fix.** With `--renew`, a `--set` that would change one is refused. An edited `dir` or address must still be edited again, as the manual now says.

**Test.** `test_r24_` in `tests/regressions/backups/test_unfinished_restores.py`.

**Cost.** None.

**Second reader.** Renewed without any `--set`, and the expiry stayed. A relative `shared_cache` comes out as an absolute path beside the old file, so the first `--set` of it is refused although nothing was edited.
