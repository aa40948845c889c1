# W404, R402: Compare paired unrelated codes

Found by the independent test of the page. Both are what the fix of W101 left.

**How it showed.** Jobs on NLCD and CORINE without names rightly had no pairs, until one map was deleted. Then forest was compared with water (W404).
And two imports of one map, with `23..25=1,*=2` and with `23..25=2,*=1`, showed a loss of 85% in Compare and a jump in the trend (R402).

**Cause.** Two products were told apart by their maps' layouts, and a map that is gone has none. The rules of an import never reach a client.

**Fix of W404.** If a map is gone, the codes of the two results decide. They are one scheme if one's codes are all among the other's, or if they share over half of all. So a map is still compared with the version that replaced it.

**Fix of R402.** The trends of Python and R had the same mistake. The program's rule for `change` now also gives `unlike_classes`: in the `run` of a series, and for separate results at `POST /v1/unlike-classes`.
A result carries its map's `import_rules`, so that works after the map is gone. Compare leaves those codes unpaired, the page's trend draws a line for each set of rules, and Python and R refuse the trend.
A name from the map or a legend settles a code. That of a job's group does not, since it goes by the code.

Refusing the series itself would have hit a sound list of maps with several thresholds. Trends of those go on too: their ranges give the same classes in the same order, and overlap.
So `23..25=1` beside `23..29=1` is taken as a moved threshold, which nothing tells from a slip.

The new tests showed that the rule missed `30..=1,*=2` beside `..30=1,*=2`, which agree on the only value that they name. `change` now refuses that pair too.

**Cost.** Small maps without names may have no pairs once one of them is gone. A result is longer by its import's rules, and Compare makes one more request if those differ.
An earlier release's job whose map is gone has no rules to compare.

**Tests.** `W404` and `R402` in `web/tests/compare.spec.ts`, and `tests/regressions/classes/test_trends_of_imports.py`.
