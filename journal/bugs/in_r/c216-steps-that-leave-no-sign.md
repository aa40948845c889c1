# C216: Some steps in stars leave no sign that a factor's numbers are lost

[One rule for objects](../../objects.md) has since closed what this page calls open, and replaced the search for origins.

**Found by** the author of the fixes of [C212](c212-classes-that-stars-lost.md) and [C323](c323-renamed-factors.md). It is what those leave.

**How it shows.** A mosaic of tiles with colours has the classes 1, 26 and 51 for 1, 2 and 9, and its no-data is a class 0. It is counted so if no variable holds a tile, and none of its name lies in the working folder.
Positions also pass once they have been made doubles, as by arithmetic, and those of a factor that was renamed, warped and then flipped.

**Why it is open.** Such a mosaic is `identical()` to a sound VRT that was only opened, which must need no argument. `test_a_mosaic_whose_tiles_are_gone_equals_a_map_that_was_only_opened` shows the two objects.
For the other two we found no sign either, and have no such proof. Doubles are what any opened map has, and a warped map's dimensions look like those that a user sets by hand.

**Test.** `test_c216_` in `tests/regressions/in_r/test_steps_in_stars.py`.

**Cost.** None, since nothing changed.
