# M5: on a map of over 540 degrees, distances went the long way

Found by a tester of the fix of [N4](n4-short-way-round.md).

**How it showed.** On a map from -360° to 360°, `enn` was 20,004 km for 334, and links were missing. On one of over 720°, buffers lacked cells too.

**Cause.** The ruler, the search for links, their drawing and the buffers all knew one turn round the Earth to either side.

**Fix.** Each tries every whole turn that the map has (`Ruler::turns_near`, `Disc::turns`).

**Tests.** `test_m5_*`, and the maps of "several turns" in `tests/cluster/test_distances.py`.

**Cost.** None on a map of up to 360°. On a wider one, time grows with the turns. A buffer on a map of over 720° is stored with one more number, and
counts once for each 720° against the limit on regions.

**Second reader.** Ties between turns were broken otherwise than by `verify` ([J22](../regions/j21-turns-in-verify.md)).

**Second reader.** Tried links, `enn`, buffers and polygons on maps of up to eight turns. Found a wrong `enn` in `verify` where a turn is no whole number of columns (J21), and a tie of ends that `run` breaks otherwise (J22).
