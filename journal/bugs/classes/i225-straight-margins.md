# I225: padding on one side, or in the code of a product's sea, was counted

Found by the independent test of the fixes to inputs, on [620 maps](../../fill-question-on-620-maps.md).

**How it showed.** A margin of 9 beside 1, 2 and 3 was a class. So was 17 or 44 all round them. Yet an island of those classes in a sea of 5 was asked about.

**Cause.** A value on one side was taken for a sea, whatever its outline. And 1, 2 and 3 were taken for codes of MODIS or CORINE.

**Fix.** A value that leaves a gap is asked about if it fills a side up to a straight row or column, behind which is mixed land without it. The classes 1, 2 and 3 alone are no product's.
A value that only skips a code or two is spared round an island, unless it is 9 or the top of some bits.

We rebuilt the set from its description, so this is no independent test. The rule was written on one seed, and these figures are from another.

| | Maps | 7bab56d9 | 1540d812 | Now |
|---|--:|--:|--:|--:|
| Sound, but refused | 330 | 18 | 27 | 24 |
| Padded, but counted | 290 | 117 | 45 | 24 |

**Tests.** tests/cli/test_padding.py.

**Cost.** A suspect in two corners takes four more reads of up to 256 cells, and about 15 for each side that it fills. A drawn coast that is straight, and whose sea leaves a gap, needs `--fill none`.
Padding of 5 or 6 round an uncropped clip of 1, 2 and 3 is counted, as 4 always was.

## What is left

**I226: padding that is counted.** Most of it is 0 round a mask of 0 and 1, which has the cells of woods in open country, or 3 round 0, 1 and 2, which has those of an island.
The rest is 0 beside tree cover, and margins beside land that is too small or too even to show patches. A frame in the next code could be caught by its straight edges, but every drawn island that is square would then be asked about.

**I227: sound maps that are asked about.** Nearly all are land in a sea of 0, or of a code that stands apart. They have the very cells of a padded clip, so no rule on the cells can spare one and catch the other. [Nor can a name](r303-named-sea.md).

[The rim and the hull](../../fill.md#the-rim-and-the-hull) has since settled both.

A second look found no rule left for I226 that spares every sound map. Each of its test's files has nothing but cells and a georeference, and is also the file of a sound map: a square island, or woods in open country.
