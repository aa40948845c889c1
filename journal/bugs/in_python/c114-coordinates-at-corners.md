# C114: A cube from stackstac lay half a cell off

**Found by** the independent test of the clients.

**How it showed.** 46 of 200 points got another class than from the file.

**Cause.** Its coordinates are the cells' corners, and were taken for centres.

**Fix.** If they lie on the lines of the grid in `attrs["transform"]`, they are moved to the centres.

**Other ways.** A cube that was thinned by an even step looks just like a coarsened one with centres, and one that has lost its attributes shows no grid. Neither is moved, so the guide advises `xy_coords="center"`.

**Test.** `tests/cli/test_computed_arrays.py`, with an array of that form. stackstac itself is not installed.

**Cost.** None.
