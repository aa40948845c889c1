# W416: Compare pairs two products' codes if a map is gone and its job had few classes

Found by the independent test of the fixes to the page. It is what the fix of [W404](bug-w404-pairs-of-bare-codes.md) left, and it is open.

**How it shows.** One job counts WorldCover without names, and another a window of NLCD that holds only 90. While both maps exist, the two classes 90 have a row each. Once NLCD is deleted they share one.

**Cause.** A map that is gone leaves only its result's codes. `areTwoProducts` (web/src/result/class_pairs.ts) takes two results for one product if the codes of one are all among the other's.

**Why it is open.** A window of WorldCover that holds only 90 leaves the same codes, so no rule about codes tells the two apart. Without that clause, a window of a replaced version would lose its sound pairs, and two windows that both hold only 90 would still be paired. That follows from reading the rule; no change was tried.

**A fix to try.** Let a result carry the products that its whole map fits, as it carries `import_rules`.

**Test.** `W416` in web/tests/compare_without_a_map.spec.ts, which is expected to fail.
