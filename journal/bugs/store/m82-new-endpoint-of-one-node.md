# M82: one node's new endpoint makes the others check a store that never moved

Found by a tester of [D84](d84-node-that-never-left.md), whose fix caused it.

**How it shows.** C is given another endpoint of the same bucket, and passes its check. An object is lost before C's first change. After that change, A and B refuse changes until the object is back. C serves on, and no answer is wrong.

**Cause.** C notes its move only with its first change. The others cannot tell that from a real move, and compare their store.

**Why it stayed open in 0.3.0.** No fix was tried. D84 lost data, so its fix stays.

**Fix.** A node notes no move if a node at a place in use has found its fresh stamp ([why](../../store-check.md)).

**Test.** `test_m82_` in `tests/regressions/nodes/test_new_endpoint.py`.
