# J21, J22: `run` and `verify` disagreed where a turn is no whole number of columns

Found by a tester of the fixes to distances.

**How it showed.** On a world map with a step of 0.083333°, `verify` gave a patch across the antimeridian an `enn` that was off by part of a column (J21).
On a map of three turns, `run` chose another of two equally near pairs of cells for a link (J22).

**Cause.** `verify` measured from a column beyond the map's edge, as if the map's width were a turn. And `run` ranked a link's ends by columns, which round otherwise than distances.

**Fix.** `verify` measures from the cell's own column, and `run` ranks by distance.

**Tests.** `test_j21_*` and `test_j22_*`.

**Cost.** A few more distances for each link that a table lists.

**Second reader.** On 149 random maps of up to three turns, `run` in two tilings and `verify` gave the same links, `enn`, `prox` and `circle`.
