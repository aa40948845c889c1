# P70: `run` refused a map's folder that had only a spare manifest

Left by the fix of [R51](../backups/r51-full-store-without-notice.md), and found by a tester.

**How it showed.** `run` on such a folder of a cluster's store said that it holds no whole imported map. The cluster read it.

**Cause.** The command line told an imported map from a folder of tiles by the file `manifest` alone.

**Fix.** A folder `manifest.spare` counts too.

**Test.** `test_p70_` in `tests/regressions/store/test_spare_heads.py`, which fails without the fix.

**Cost.** None.

**Attacked.** A tester read the change. A folder of tiles that holds a folder named `manifest.spare` is now refused as a damaged import. The commit also dropped the tests of G70 and G71, which are back.
