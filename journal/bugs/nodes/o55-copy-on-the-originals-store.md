# O55: a copy of a local cluster's folder worked on the original's store

Found by a tester of the operator's tools. It is a hole in the fix of [O4](o4-copied-folder.md).

**How it showed.** `store` was a link, or had been given as `DIR/store/`. `cluster up` on the copy stopped the running original, and a purge there destroyed the original's map.

**Cause.** Whether the store was the folder's own was judged by its spelling, and an original that was down was not looked for.

**Fix.** `DIR/store` is kept as a relative path however it is spelt. And `up` refuses a folder if its former place still holds that cluster, with the same store or bucket.

**Test.** `test_o55_` in `tests/regressions/outputs/test_users_own_files.py`. Both cases fail with the fix taken out.

**Cost.** To move a cluster with an outside store by copying its folder, the original must be renamed or removed first.

**Attacked.** A tester moved and copied a folder with an outside store, and followed the refusal's advice. That held, but a repeated `up` was refused behind a link ([G50](g50-up-behind-a-link.md)).
