# E603: the page refused a table of sites with a space before a quote

**Found by** the independent test of the last fixes. The fix of C604 caused it, so no release has it.

**How it showed.** `A, 9.5, 52.3, "oak, old"` was said to have more columns than the header.

**Cause.** The page's parser sees a quote only as a cell's first character.

**Fix.** Spaces before a whole quoted cell are dropped first.

**Test.** "E603" in `web/tests/site_tables.spec.ts`.
