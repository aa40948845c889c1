# A18: near a pole, a link's ends depended on the tiles

Found by an outside reviewer of 0.2.0.

**How it showed.** On a map 300° wide, a link had other ends with `--tile 1` than with `--tile 100`. It was 111.7 m long for 86.6, and another link was missing.

**Cause.** As in [N4](n4-short-way-round.md), all cells over 180° apart tied. `nearest_cells` then looked only at the facing ends of two runs.

**Fix.** The distance takes the short way, and `nearest_cells` tries both ways round. Of equally near pairs it gives the first on the map.

**Tests.** `test_a18_*`, and the polar maps of `tests/cluster/test_distances.py`.

**Cost.** See [K11](k11-nearest-on-the-ellipsoid.md).

**Second reader.** The pairs and lengths of links matched PROJ on random polar maps from 181° to 500° wide, with tiles from 1 cell up.
