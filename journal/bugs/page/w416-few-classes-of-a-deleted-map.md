# W416: Compare pairs two products' codes if a map is gone and its job had few classes

Found by the independent test of the fixes to the page. It is what the fix of [W404](w404-pairs-of-bare-codes.md) left.

**How it shows.** One job counts WorldCover without names, and another a window of NLCD that holds only 90. While both maps exist, the two classes 90 have a row each. Once NLCD is deleted they share one.

**Cause.** A map that is gone leaves only its result's codes. `areTwoProducts` (web/src/result/class_pairs.ts) took two results for one product if the codes of one were all among the other's.

**Fix.** A window of WorldCover that holds only 90 leaves the same codes, so no rule about codes tells the two apart, and that guess is gone.
A census of a whole map has its products in `run.legends_that_fit`, and those decide. After any other, Compare keeps unnamed codes apart, and asks: **Pair equal codes**. The link keeps the answer.

**Other ways.** Every result could carry its whole map's products. That would not have helped the results of earlier releases.

**Test.** `W416` in web/tests/compare_without_a_map.spec.ts.

**Cost.** One more click for sound pairs without names, once a map is gone. If the remaining map fits no product, codes are paired unasked, as they were while both existed.
