# R303: an island was asked about, though its legend names the sea

Found by the independent test of the fixes to inputs. The fix of [I103](bug-i103-named-padding.md) caused it.

**How it showed.** An island of 1 to 5 in a sea of 0 or 255 needed `--fill none`, with a legend that calls that value `Sea`.

**Cause.** The island has the very cells of a clip, and since I103 no user's name settled the question.

**Fix.** Only the meaning of the name can tell them apart, so 21 plain words for the sea do settle it. I103's list held the words for no data, and a missing word gave a wrong number.
A word that this list lacks only gives the question. The whole name must match, so `Sea or abroad` is asked about. So is a sea round land that reaches all four sides, or that has a straight frame.

**Tests.** `test_r303_*`, and `test_a_sea_that_the_legend_names_*` in tests/cli/test_fill_or_sea.py.

**Cost.** A clip that was not cropped, and is padded with the code of its own water, is counted, as it was in 7bab56d9. A sea without such a name is still asked about ([I227](bug-i225-straight-margins.md#what-is-left)).
