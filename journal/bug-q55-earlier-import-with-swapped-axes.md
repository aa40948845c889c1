# Q55: an import by 0.2.0 of a world map with swapped axes does not wrap (open)

Found by a tester of the fixes. It is what the fix of [N61](bug-n61-columns-round-the-earth.md) left.

**How it showed.** One patch across the antimeridian counts as two, 39,975 km apart, with no warning. Its file gives one.

**Cause.** Only rows can go round the Earth, and the packs of that import hold the cells untransposed.

**What was mended.** The manifest shows such a map (`turn_rows_of`). `check_way_round` refuses a job on all its rows if they make one turn, and one with distances or buffers on over half a turn.
Other jobs run as before, and a map with the usual axes is never refused.

**Cost.** Those jobs need a new import of the file, even where no patch touches the antimeridian.

**Why it is open.** The right answer needs the packs and the index written anew, which is an import. Reading them transposed was not tried.
The refusal also misses a moving window on a part of the map, which looks past that part (seen in the code, not run), and the projections of [R53](bug-r53-earlier-imports-in-unusual-crss.md).

**Tests.** `test_q55_` asks for the right answer, and `test_n61_an_import_by_020_` shows the refusal. Both are in `tests/regressions/test_cylindrical_maps.py`, on a folder that 0.2.0 wrote.

**Attacked.** A tester read the change and ran its tests. Three files with swapped axes, one of just half a turn, still ran. No further import by 0.2.0 was tried.
