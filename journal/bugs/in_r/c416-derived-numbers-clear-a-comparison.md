# C416: Numbers that were derived from a stars factor hide that its comparison lost a class

[One rule for objects](../../objects.md) has since closed what this page calls open, and replaced the search for origins.

**Found by** the author of the fix of [C411](c411-derived-numbers-clear-a-factor.md), in a search for the same mistake.

**How it shows.** `forest <- read_stars(file) == "forest"` is rightly refused if stars made NA of a class. After `other <- forest * 1` it is counted, and 25 of 75 ha are missing.

**Cause.** `check_compared_all_classes` takes any doubles of the same name and cell size for the origin, and concludes that it was no factor.

**Fix of one part.** If a file of the layer's name lies in the working folder, and stars reads it as a factor with an attribute table, such doubles no longer count as an origin.

**Why the rest is open.** stars keeps only a file's base name. Without the file, the two objects are `identical()` to a plain map of 0 and 1 that was only opened, and its comparison.
`test_such_numbers_equal_a_plain_map_that_was_only_opened` shows that. A check that refused the one pair would refuse the sound one too.

**Test.** `test_c416_` in `tests/regressions/clients/test_gaps_in_the_clients.py`. Its case `forest * 1` shows the mended part.

**Cost.** One cell of that file is read. A sound comparison is refused if an unrelated file of its name, with such a table, lies in the working folder.
