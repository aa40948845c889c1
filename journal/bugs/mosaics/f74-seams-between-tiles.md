# F74: tiles that touch got a seam of no-data

Found by a tester of [Y54](y54-tile-beside-the-grid.md), whose fix caused it.

**How it showed.** An index that states 30 m over six tiles of 30.1 m gave three patches for one, with no warning.

**Cause.** A tile that was stretched only a little kept its size as it moved to whole cells. The differences added up until a column opened.

**Fix.** Each edge moves by itself, so an edge that two tiles share stays shared.

**Test.** `test_f74_*`.

**Cost.** None.

**What failed.** A narrower tolerance would only have put the seam further away, since sizes that differ by rounding add up too.

**Attacked.** A tester ran the finder's script, and shifted tiles whose sizes were rounded. One that lay half a cell off gained a column again (Q71).
