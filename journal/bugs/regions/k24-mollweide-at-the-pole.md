# K24: a polygon in Mollweide got the wrong cells beside a pole

Found by an outside reviewer of 0.2.0.

**How it showed.** A polygon round the whole world held 9,987 of 10,000 cells of a polar map. With the wheel's PROJ it held 22,666 cells of an Albers map, of which 22,664 are on the Earth.

**Cause.** A cell counts if it can be moved into the polygon's CRS and back to within 4 km. That erred in both directions.

- The 13 lost cells lie exactly on 180°. In Mollweide they round to just outside the ellipse, and have no way back. The pole was not to blame.
- The 2 extra cells lie 3.2 km beyond the arc that is the pole in Albers. The newer PROJ moves them to Mollweide's pole, which comes back close enough.

**Fix.** A point that has no way back is tried again from a centimetre to each side. A point that comes back more than 10 cm off must also be on the Earth by the
map's CRS alone (`regions/tile_projector.cpp`).

**Tests.** `test_k24_*`, with both versions of PROJ. The oracle of `test_round_earth.py` made the same round trip, and so expected the loss of the cells on 180°.
It now counts them.

**Cost.** Two more transformations are set up for a projected map. Only points whose round trip is inexact take longer.

**Second reader.** A polygon round the world in five projections, on four maps: only Robinson lost cells, two on 180° (M6). The change to the oracle adds 33 cells, all exactly on 180°, and takes none away, so it is stricter.
