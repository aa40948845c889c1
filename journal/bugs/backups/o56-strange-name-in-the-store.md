# O56: one object with a strange name blocked every take-over

Found by a tester of the operator's tools.

**How it showed.** A worker's key had put `maps/a<newline>b/c/d`, and `take-over` said that this cannot name a folder.

**Cause.** It listed every folder that it found.

**Fix.** A cluster's store leaves such names out of its lists of folders.

**Test.** `test_o56_` in `tests/regressions/outputs/test_users_own_files.py`. It fails with the fix taken out. The fix cost nothing.

**Attacked.** A tester read the change and ran the first case again. It held.

**Attacked again,** on Ceph, with 28 objects whose names were long, marked up, unprintable or had empty parts. Every take-over went through. But such a name inside a map's folder kept that from being collected (O73).
