# O73: one object with a strange name kept a purged map in the store

Found by a tester who attacked the fix of [O56](../backups/o56-strange-name-in-the-store.md). Version 0.2.0 removed the map.

**How it showed.** A worker's key had put an object with a line break in its name into a map's folder. In each round, the collector stopped at that object.

**Cause.** The list of objects gave a name that `remove` refuses.

**Fix.** A cluster's store leaves such names out of its lists of objects too. The strange object itself stays, as in 0.2.0.

**Test.** `test_o73_` in `tests/regressions/outputs/test_users_own_files.py`. The fix cost nothing.

**Attacked.** A tester read the change and ran the finder's script, and found no fault.
Another put four strange names into a map, a result and the stamps of a store in a folder. Jobs ran, and a purge left only the name with a line break.
