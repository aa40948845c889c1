# C203: A cube from stackstac was half a cell off after a step in rioxarray

**Found by** the independent test of the clients' fixes.

**How it showed.** Its corner moved by 5 m after `rio.write_crs`.

**Cause.** The fix of C114 passed over any array with a `GeoTransform`.

**Fix.** The coordinates are held against `attrs["transform"]` whenever that is there. That mends `rio.write_crs`.
The bug is open after `rio.clip_box`: the cube then still lies half a cell off.

**Test.** `tests/cli/test_computed_arrays.py`.

**Cost.** None.
