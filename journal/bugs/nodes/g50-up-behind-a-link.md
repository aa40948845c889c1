# G50: the same `cluster up` was refused the second time behind a link

Found by a tester of the fix of O55, which had caused it.

**How it showed.** `cluster up --dir D --store D/store` said "A cluster keeps its store" when it was repeated, if the path of D led through a link.

**Cause.** That store is now kept relative to the folder's real path, and was compared with the option by its spelling.

**Fix.** Two names of one folder are the same store.

**Test.** `test_g50_` in `tests/regressions/outputs/test_users_own_files.py`.

**Cost.** None.

**Attacked.** The tester's case passes, and so do moves and copies of a folder.
