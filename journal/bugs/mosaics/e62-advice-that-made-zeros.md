# E62: following the advice of two refusals made class 0 of gaps

Found as we tested the advice of [L53](../in_r/l53-more-stars-proxies.md), L57 and E50.

**How it showed.** L57 named `gdalwarp`, which filled the gap between two tiles with 30,000 cells of class 0. L53 named `terra::rast`, and the same crop then gave 180 ha for 153.

**Cause.** Both tools write zeros for what is hidden, and their result does not show that.

**Fix.** The first now names `gdalwarp -dstnodata VALUE`, and the second the file's path with `window` or `bbox`. The advice of E50 was right.

**Tests.** `test_l53_the_advice_*`, `test_l57_the_advice_*` and `test_e50_the_advice_*`.

**Cost.** None.

**Attacked.** A tester followed the `gdalwarp` advice with a gap, a tile with no-data of its own and a masked tile. The counts were right. The advice for R was not tried again.
