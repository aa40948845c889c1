# Q55: an import by 0.2.0 of a world map with swapped axes does not wrap (open)

Found by a tester of the fixes. It is what the fix of [N61](bug-n61-columns-round-the-earth.md) left.

**How it showed.** One patch across the antimeridian counts as two, 39,975 km apart, with no warning. Its file gives one.

**Cause.** Only rows can go round the Earth, and the packs of that import hold the cells untransposed.

**Why it is open.** The packs would have to be written anew, which is an import. Refusing the map would also refuse the jobs that it answers rightly, such as those on a small window. Neither was tried.

**Test.** `test_q55_` in `tests/regressions/test_cylindrical_maps.py`, on a folder that 0.2.0 wrote.
