# F603: a legend no longer gives two products a trend of a class that one lacks

**Found by** the independent test of the last fixes. The fix of [E604](e604-named-class-merged-away.md) caused it.

**How it showed.** NLCD and WorldCover were imported into four classes, and counted with one legend. One map had no forest, so Python and R refused its trend.

**Cause.** The rules are taken for those of one product, as in [S424](s424-products-that-share-a-code.md). The clients then cannot tell an absent class from one that an import merged away.

**Fix.** [The record of a source's values](../../same-classes.md) tells the two apart.

**Test.** `tests/regressions/classes/test_two_products_under_a_legend.py`.
