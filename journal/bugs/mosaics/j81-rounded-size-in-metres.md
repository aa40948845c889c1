# J81: tiles with a coarsely rounded size in metres lose a column or get a seam

What is left of [F81](f81-seam-at-a-narrow-gap.md) and [F83](f83-overlapping-tiles-that-drift.md).

**How it shows.** STAC items hold nine tiles of 4,800 columns, and state 231.66 m or 231.65 m for cells of 231.656 m. A column is lost, or a seam opens, with no warning.

**Cause.** The stated size is believed, and the tiles' corners drift off its grid.

**What failed.** Taking the size from the corners changed the areas of sound mosaics ([C81](c81-exact-cells-taken-for-rounded.md)), also when only its last digit could change.
Nothing in the files tells a rounded 231.66 from an exact 30.48, so that was undone for metres and feet.

**Settled** by [one rule for mosaics](../../mosaics.md). No size is guessed any more: such tiles are refused, in a plain VRT too, until they have the exact one.

**Test.** `test_j81_*` in `tests/regressions/mosaics/test_tiles_off_the_grid.py`.

**Cost.** That refusal: such tiles must first be put on one grid. The check was not timed.
