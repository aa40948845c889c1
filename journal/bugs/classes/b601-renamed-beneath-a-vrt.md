# B601: a VRT's name for a code did not overrule "No data" beneath another VRT

**Found by** the independent test of the last fixes. The fix of [I505](../mosaics/i505-names-of-remote-tiles.md) caused it, so no release has it.

**How it showed.** A tile calls 3 "No data", and its VRT calls it "Wetland". A VRT of that VRT was refused with the advice `--fill 3`, which drops the wetland.

**Cause.** The names in the tiles that were read yielded only to those of the outermost VRT.

**Fix.** `add_names_of_members` returns the classes that an inner VRT has renamed, and those are not asked about.
We did not let every known name win: a tile on a server that alone calls the code "No data" would then be counted in a window. A vague name such as "Unclassified" still loses.

**Test.** `test_b601_` in `tests/cli/test_names_beneath_a_vrt.py`.
