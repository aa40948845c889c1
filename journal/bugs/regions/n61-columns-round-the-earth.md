# N61: a world map with its axes swapped did not wrap

Found by a tester of [N50](n50-cylindrical-maps.md).

**How it showed.** If the geotransform makes x run down the columns, patches were cut at the antimeridian, and distances went the long way round.

**Cause.** Only rows can go round the Earth.

**Fix.** Such a map is read transposed if it spans over half a turn, as an array in the order (x, y) is. In degrees it now gets areas too.

**Tests.** `test_n61_*`.

**Cost.** On such a map, `col` and `row` change places in windows, tables and outputs. A warning says so. An earlier import is read transposed too ([Q55](q55-earlier-import-with-swapped-axes.md)).

**Attacked.** A tester compared such a file, VRT, folder and import with the usual map, under windows, boxes, grids and polygons, and on a cluster. It held. An import by 0.2.0 kept its wrong numbers in silence (Q55).
