# R303: an island is asked about, though its legend names the sea

Found by the independent test of the fixes to inputs. The fix of [I103](i103-named-padding.md) caused it. It is open.

**How it showed.** An island of 1 to 5 in a sea of 0 or 255 needed `--fill none`, with a legend that calls that value `Sea`.

**Cause.** The island has the very cells of a clip, and since I103 no user's name settled the question.

**What was tried.** Only the meaning of the name can tell them apart, so 21 plain words for the sea settled the question, unless the land reached all four sides or had a straight frame.
That counted the padding of maps whose water is 0 ([I413](i413-padding-named-water.md)), and was undone. A narrower list would not do: a clip that was not cropped, of a map whose sea is 0, has this island's cells and its legend too.

**Test.** `test_r303_*`, which is expected to fail.

**Cost.** Such an island needs `--fill none`.
