# A13: `synth --part` divided by zero

Found by an outside reviewer of 0.2.0.

**How it showed.** A part without a tile ended in SIGFPE.

**Cause.** The threads were divided among no tiles.

**Fix.** Such a part is an empty folder.

**Tests.** `test_a13_*` in `tests/regressions`.

**Cost.** None.

**Second reader.** Tried parts 0 to 4 of 3 for a map of one tile. Those that do not exist were refused, and the others succeeded.
