# Breaking the fill rule

The independent test of the fill rule compared [commit 298d38a6](fill.md#one-rule-for-any-value) with 7bab56d9, as whole programs, with GDAL 3.6.2.
It read the change, but not its new tests. It then ran a seeded corpus, and inputs aimed at each condition of the rule, through `run`, `verify`, `import`, a cluster, masks, Python and R.

## The corpus

Seeds 64000 to 65199 gave crops of seven real maps, some recoded or made masks of 0 and 1, and made-up islands, coasts and amounts, 40 to 1,000 cells high.
Odd seeds got a fill in one of five shapes of padding, or as clouds. Seeds 66000 to 67199 gave sound maps only, from 20 cells high: real crops, real land in its product's sea, and amounts with plateaus.

| | Maps | Wrong before | Wrong after | Newly wrong |
|---|--:|--:|--:|--:|
| Sound classes, asked about | 1,400 | 0 | 2 | 2 |
| Sound amounts, asked about | 400 | 9 | 9 | 1 |
| Classes with fill, not asked about | 400 | 130 | 57 | 2 |
| Amounts with fill, not asked about | 200 | 61 | 10 | 0 |

Most misses are clouds. Some cannot be told from a class, such as 15 between 12 and 18. The seven whole maps are not asked about.

## Finds

Their tests are in `tests/regressions/reading/test_fill_rule_and_stored_values.py`.

| Id | What goes wrong | Caused by the change |
|---|---|---|
| I201 | A whole netCDF limit in real units hides valid cells. | For a lone limit |
| I202 | -9999 and 65535 are counted unless they are outermost. | Yes |
| I203 | Clouds of -32768 are a class beside 0 and 255. | Yes |
| I204 | One fill hides another. | Partly |
| I205 | Padding of 250 or 200 is a class beside two or three others. | Partly |
| I206, I210 | A real threshold meets stored values after an import with a range, or in a second import. | No |
| I207 | Scattered -999.9 or 1e15 is counted among amounts. | No |
| I208 | A corrected tile that only erases is refused. | Yes |
| I209 | A signed limit empties unsigned bytes. | Yes |
| I211 | The advised copy of a scaled netCDF map loses its cells. | The advice is new |
| I212 | R refuses a SpatRaster of a scaled file. | Yes |
| I213 | A sea whose code is far from the land's is asked about. | Yes |
| I214 | Workers refuse a map that `run` takes. | No |

Late refusals held: they left no table, raster, folder or cluster's map behind.

## The changed tests

None was deleted, and no assertion was loosened. Their old forms fail in 13 cases, all by a refusal that is meant: nine empty maps, and four with -32768, -128 or 254 beside a short count. Those old demands were wrong.

But `--fill none` also bypasses the reader that samples and watches a map. `test_every_driver` gives it to all drivers, so its damaged files no longer take the default path, and it is less strict.
Only USGSDEM needs it: the other 55 cases pass in the old form. To a lesser degree that holds for `test_change`, `test_density`, `test_inputs` and `test_whole_sources`, where one kind of map each needs it.

Not tried: a current GDAL, imports from a URL, QGIS, and faults of nodes.

## A draft of the repairs

An unfinished build passed all these tests but I208 and I214. It newly refused five real crops of CORINE in three-digit codes, for their arable land, 211 (I215, whose test passes on 298d38a6).
It missed 74 of the 600 maps with fill, against 67. Eight of its nine new misses were padding of 15.
