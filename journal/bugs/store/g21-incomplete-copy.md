# G21: a copy of the store that was broken off passed for the store

Suspected by a reader of the fix of [H1](h1-copy-of-the-store.md), and then reproduced.

**How it showed.** The store was moved, and the copy had `ledger/` but lacked a map. The cluster took it, confirmed changes there, and failed the jobs on that map as damaged.

**Cause.** A stamp shows how old a copy is, but not that all before it was copied.

**Fix.** With each stamp, the ledger records when the store's identity object was made. A node that starts on a store with another such time first looks for the maps, regions and results that the ledger names
(`control/proof/moved_store.h`). It refuses the copy until they are there. Looking at every start would let one lost object stop a cluster.

**Limits.** No bytes are compared. At first the check also missed uploads ([O54](o54-copy-without-uploads.md)), the files of results ([R55](r55-parts-of-results-and-uploads.md)),
and a move in the same stop as the upgrade from 0.2.0 (O24, later [R54](../upgrades/r54-move-with-the-upgrade.md)). The time is looked at in every proof ([D57](d57-incomplete-bucket.md)).

**Tests.** `test_g21_` in `tests/regressions/store/test_proof_corners.py`.

**Cost.** A start costs one more look at the store. The first start after a move takes two requests for each map. A store that had lost an object before it was moved needs a `take-over`.

**Second reader.** Found O21: after `chmod -R` or `cp -al`, a store passed for an incomplete copy. And O24: a copy passed unchecked beneath a running node, or when it came with the upgrade from 0.2.0.

**What failed.** A tester of the fixes stopped a cluster with `chmod -R`, which altered the time that was first used, beside one lost object. And after a restore, a result that had been purged since the backup made any copy seem incomplete (O21).
Now it is the time of birth, or else the inode, and what was gone at the last take-over is not looked for. The test is `test_o21_` in `tests/regressions/ledger/test_rare_states.py`.

A map that had been overwritten since a take-over passed for an older one, and was not looked for (D20, found by another tester). Now the revision of its version counts. The test is `test_d20_`.
