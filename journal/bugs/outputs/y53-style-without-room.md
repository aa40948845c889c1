# Y53: a style that finds no room is lost in silence

Found by a tester who saved every kind of map from R onto a full tmpfs. Version 0.2.0 also writes such a map without its style.

**How it shows.** With room for a labelled map of 13 kB but not for its style of 58 kB, `run --labels` ends with status 0, no `.qml` and no warning. With `--overwrite`, the program's old style is gone too.
The map is whole. R does the same for a map on this machine. Python's `save` fails instead, and replaces nothing.

**Cause.** `stage_style` drops a style that it cannot write, and `put_style_in_place` removes the old one all the same.

**Fix.** A style that cannot be written or flushed fails the job before anything is replaced, as in Python's `save`.

**Cost.** A job fails if the disk has room for its map alone, even where a style of the user's own would have been kept. A style whose final rename failed was still left out ([Y72](y72-last-rename-of-a-style.md)).

**Test.** `test_y53_` in `tests/regressions/outputs/test_full_disks_and_open_layers.py`.

**Attacked.** A tester saved four kinds of map from R onto a tmpfs with up to five amounts of room. It held: either all files were new, or all were old.
