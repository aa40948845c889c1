# M71: other users of a machine could read the store and the cache

Found by a tester of the operator's tools.

**How it showed.** Under the units, a store in a folder had files that everybody may read. So had `cache/`, if `cluster up` was given a folder that existed already.

**Cause.** The units had systemd's umask of 022. The cache counted on the folder around it being private.

**Fix.** The units have `UMask=0027`, and a cache makes its folder private. Files and folders that exist keep their modes, so the changelog says how to close them.

**Test.** `test_m71_` in `tests/regressions/nodes/test_shared_machines.py`. For the units, it reads their text.

**Cost.** A user who backs up such a store must be root, or in the group `patchcensus`.

**Attacked.** A tester read the change and ran its tests, and found no fault. The units were not run under systemd.
Another tester looked at an open folder after a backup and a take-over, and removed `cache/` under a running worker. It came back private, and no file there could be read by others.
