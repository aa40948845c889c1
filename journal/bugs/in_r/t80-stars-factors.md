# T80: R numbered the classes of a categorical stars map from 1

Found by a tester of the clients.

**How it showed.** After `droplevels()` or `st_warp()`, the classes 11, 21, 41 and 82 became 1 to 4. If one date lacked a class, `compare_maps` reported 150 changed cells where 50 had changed.
A stars map with a colour table ended in an error of stars's own.

**Cause.** stars holds such a map as a factor, and keeps the numbers only in an attribute that many steps drop. terra then takes the levels' positions.

**Fix.** The package turns a factor into numbers itself: by that attribute, or else by levels that are numbers. With only names left, the numbers cannot be known, so it refuses and says how to give them.

**What failed.** The first fix knew only how stars 0.6.0 holds a map with only colours. On Debian 13, stars 0.6.8 still gave the classes 0 to 3, and two of the tests failed there.
Such a map is now told by its colours, and by levels that are all numbers and leave none out.
A tester then showed that years as names, beside a colour table, passed for that. So the map must also have just one colour for each level.
That tester saw `st_warp(use_gdal = TRUE)` give the levels' positions as values, before and after the fix. That seems to happen in stars itself.

**Test.** `test_t80_*` in `tests/regressions/in_r/test_r_objects.py`.

**Cost.** A factor that was made by hand, as by `cut()`, must now be numbered too. It used to get the classes 1 and up. Names that are numbers, such as years, count as the classes once the attribute is gone.

**Attacked** by a tester: some 25 stars maps with categories or colours, read, cropped, rasterized or converted from terra, were counted with the package before and after the fix.
If the names of the classes are themselves numbers, such as years, `st_warp()` leaves nothing to tell them by, and those names are taken for the classes.
