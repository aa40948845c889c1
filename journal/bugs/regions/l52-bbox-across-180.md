# L52: a `--bbox` across 180° lost one side of a cylindrical map

Found by a tester of [N51](n50-cylindrical-maps.md).

**How it showed.** On a map in Mercator from -179° to 179°, a box from 170° to 190° counted 27 cells of 54, without a warning.

**Cause.** `window_of` had its own idea of a turn, and knew none on a projected map that does not wrap.

**Fix.** It asks `turn_cols_of`, as distances do. Such a box is no rectangle of cells, so it is refused as in degrees, with the advice to use `--regions`.

**Tests.** `test_l52_*`.

**Cost.** None.

**Attacked.** A tester read the change and ran the first case again. It held.
On 140 random world maps in nine CRSs, some mirrored or short of a turn, 560 random boxes were compared with a count of the cells' centres, with `run` and on a cluster. Each was right or rightly refused, so it held.
