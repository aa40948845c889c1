# W404, R402: Compare paired unrelated codes

Found by the independent test of the page. Both are what the fix of W101 left.

**How it showed.** Jobs on NLCD and CORINE without names rightly had no pairs, until one map was deleted. Then forest was compared with water (W404).
And two imports of one map, with `23..25=1,*=2` and with `23..25=2,*=1`, showed a loss of 85% in Compare and a jump in the trend (R402).

**Cause.** Two products were told apart by their maps' layouts, and a map that is gone has none. The rules of an import never reach a client.

**Fix of W404.** If a map is gone, the codes of the two results decide. They are one scheme if one's codes are all among the other's, or if they share over half of all. So a map is still compared with the version that replaced it.

**R402 is open.** The program has the rule, in `check_rules_of_imports`, but applies it only to `change`. A copy in the page would be a second rule. Refusing every such series would hit
a sound list of maps with several thresholds. The program should tell its clients which layers conflict, for the trends of Python and R too.

**Cost.** Small maps without names may have no pairs once one of them is gone.

**Tests.** `W404` and `R402` in `web/tests/compare.spec.ts`.
