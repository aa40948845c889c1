# Q203: an anchored grid was refused with the advice to give what was given

Found by the independent test of the fix of [W106](../page/w106-one-place.md).

**How it showed.** A side in metres, an origin and a bbox were all given, on maps of 30 m and 10 m.

**Cause.** The bbox began just before a line of the grid, so only the finer map had a sliver of a square there. A map whose rows run northwards numbers its squares from another corner.

**Fix.** The advice is a bbox that follows the grid's lines. Maps that run different ways have their own message.

**What else was considered.** Numbering the squares from the bbox would rename those of jobs on one map.

**Tests.** `tests/cluster/test_same_place.py`.

**Cost.** None.
