# C209: Plantings stayed locked after a year with another CRS

**Found by** the independent test of the clients' fixes.

**How it showed.** Undo was off, even back in the first year. The fix of W106 caused it.

**Cause.** Sketches got their CRS by name in the other year, and only those in `map` can be edited.

**Fix.** They are in `map` again in any year that has their CRS. In the other years they count, but cannot be edited.

**Test.** C209 in `web/tests/years.spec.ts`.

**Cost.** None.
