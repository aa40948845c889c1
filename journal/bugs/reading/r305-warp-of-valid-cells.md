# R305: a warp to another CRS was refused for invalid cells that it does not show

What was left of [I83](../mosaics/i83-cropped-warp-of-a-valid-range.md), noted by its author.

**How it showed.** A crop of a netCDF file, warped to another CRS, was refused for cells outside the crop.

**Cause.** Such a warp does not state which part of its source it uses, so all of it was checked.

**Fix.** Before that refusal, the warp is run on the values as they are stored. It passes if no invalid one comes out.
Carrying the bounds back into the source was not built: a box is too large for a turned grid, and may be too small at a pole.
A warp that mixes cells, changes their type or lies beneath another VRT is still judged by its whole source.

**Tests.** `test_r305_*`, and `test_a_warp_to_another_crs_*` in tests/cli/test_sound_vrts.py, with one invalid cell on either side of the edge.

**Cost.** A warp that used to be refused is computed twice more, whatever the window. Not timed. Others pay nothing.
