# C212: A class that stars had lost went unnoticed after a further step

**Found by** the author of the fix of [C207](c207-stacks-in-stars.md).

**How it showed.** A map of 100 ha had 50 after `x == "forest"` or `terra::rast(x)`. The map itself was refused.

**Cause.** stars makes NA of the classes beyond an attribute table's rows. Only the factor's unused levels showed that.

**Fix.** `r/R/stars_losses.R` asks about each step. A comparison with NA passes only if a variable holds its map, and that map is whole. `terra::rast()` keeps the levels, under the title `IDs`. `st_apply()` gives [integers](c323-renamed-factors.md).
A mosaic looks like an opened file, so it is asked about only if its first tile can be seen to be a factor, in a variable or in the working folder. The rest is [C216](c216-steps-that-leave-no-sign.md).

**Test.** `test_c212_` and `tests/regressions/in_r/test_steps_in_stars.py`. Six real maps met none of these refusals when opened, sliced, compared or given to terra.

**Cost.** A sound `read_stars(file) == 2` with no-data is asked about, unless the map is kept in a variable. A factor that went through `terra::rast()` is read twice more. Not timed.
