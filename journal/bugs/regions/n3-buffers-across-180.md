# N3: buffers lost their cells beside 180°

Found by an outside reviewer of 0.2.0.

**How it showed.** On a Mercator map that runs past 180°, a plot at 179° W had no cells. On a map from -179.9° to 179.9°, one at 179.8° E had 225 for 378.

**Cause.** A centre was moved by whole turns only on a map in degrees, and a disc was repeated only if the map wrapped.

**Fix.** A disc carries the period of the map's CRS, as a polygon does, whether or not the map's edges meet. A turn need not be a whole number of
columns, so each copy has a centre of its own (`regions/discs.cpp`). That also lets a radius of over half the Earth reach the antipodes.

**Tests.** `test_n3_*`, and `test_buffers` in `tests/cluster/test_distances.py`, which asks PROJ about every cell.

**Cost.** A stored disc's turn is now a double, with a flag of its own. Those of 0.2.0 are still read.

**Second reader.** Buffers across 180° matched PROJ on three cylindrical projections and on random maps in degrees. A point in a row that a pole cuts short is displaced, as in 0.2.0 (M1).
