# C416: Numbers that were derived from a stars factor hide that its comparison lost a class (open)

**Found by** the author of the fix of [C411](bug-c411-derived-numbers-clear-a-factor.md), in a search for the same mistake.

**How it shows.** `forest <- read_stars(file) == "forest"` is rightly refused if stars made NA of a class. After `other <- forest * 1` it is counted, and 25 of 75 ha are missing.

**Cause.** `check_compared_all_classes` takes any doubles of the same name and cell size for the origin, and concludes that it was no factor.

**Why it is open.** No fix was tried. That of C411 would refuse every comparison of a plain file with no-data.

**Test.** `test_c416_` in `tests/regressions/test_gaps_in_the_clients.py`.

**Cost.** None, since nothing changed.
