# W101: Compare paired unrelated classes by their codes

**Found by** the independent test of the page.

**How it showed.** A square of an NLCD map beside one of WorldCover gave "Woody wetlands / Herbaceous wetland, −100%". NLCD beside CORINE without a legend paired forest with water.

**Cause.** The last rule of `class_pairs.ts` paired equal codes unless both had names. The rows that the page adds for a region's absent classes had none.

**Fix.** Those rows keep their names. Codes pair only if the two maps agree as a whole (`shareCodes`): no shared code has two names, or a name in one map only, and no name has moved to another code.
If neither map has names, their codes must not fit two different known products.

**Other ways.** Judging each pair alone is not enough, since a legend may name only some classes.

**Test.** `web/tests/compare.spec.ts`.

**Cost.** Two years of one product get no pairs if only one has a legend. Two maps without names, of which one fits no known product, are still paired by code: nothing tells them from two years of one map.
