# I216: padding near the classes was counted round a clip that was not cropped

Found by the author of the earlier fix, as a case that it left out.

**How it showed.** 15 round a disc of 0, 1 and 2 was a class. Yet Copernicus's sea of 200 was asked about.

**Cause.** To spare [islands](i213-seas-with-a-late-code.md), any value under 50 from the classes was taken for a sea.

**Fix.** A value that surrounds the land, has no patch in it and leaves a gap is asked about, unless it is the sea of a product that has all the other values.

We cut 1,090 parts from seven real maps, renumbered some, and padded a third in five shapes with 14 values. The author of the rule made this set, so it is no independent test.

| | Maps | Wrong before | Wrong after |
|---|--:|--:|--:|
| Sound | 742 | 3 | 3 |
| Padded all round | 277 | 93 | 51 |
| Padded on one side | 71 | 33 | 33 |

Most misses lie between or next to the classes, as 15 does between CORINE's 12 and 18, or look like a coast.

**What else was tried.** The first form asked about a map of 10 rows, whose squares coincided, so that two corners counted as six. Each square now counts once.
An island in a sea of 0 or 255 is still asked about. It has the very cells of a clip that was not cropped, so no rule on the cells can spare one and catch the other. Nor does the name `Sea` settle it: a warp pads a coastal map with the 0 that is its sea.

**Tests.** `test_i216_*`, and `test_padding_that_leaves_a_gap_*` and `test_a_products_sea_*` in tests/cli/test_fill_of_any_value.py.

**Cost.** An island in codes of its own, whose sea leaves a gap and has no lake, needs `--fill none`.

[I225](../classes/i225-straight-margins.md) has since narrowed this. [R303](../classes/r303-named-sea.md) is still open.
