# N50, N51, N52, N55: cylindrical maps did not go round the Earth as maps in degrees do

Found by a tester who checked [N4](../metrics/n4-short-way-round.md) against brute force, on maps of one to five columns or rows.

**How they showed.**

- N50: a world map in Mercator of one to three columns did not wrap, so its patches and `enn` were wrong. One of two whole turns did wrap. A map of over a turn lacked its warning.
- N51: on such a map from -179.2° to 179.8°, `enn`, `prox`, `simi`, `connect` and links went the long way round, though buffers did not.
- N52: Python drew a link across the antimeridian of a cylindrical map the long way round.
- N55: a world map in degrees of one column refused every `--radius`.

**Cause.** A projected map wrapped if its last cell was near its first and further from its second, which needs four columns and holds for any whole number of turns.
Only a map that wrapped knew the length of a turn. The limit on a radius came from the distance to the next column, which a whole turn makes zero.

**Fix.** The projection's period decides, by the rule for degrees (`find_way_round`). A map that is over half a turn wide, but not exactly one, carries `turn_cols`.
Its search keeps hidden runs, as in degrees, since its ends may overlap. A result gives `turn_cols` to the clients. A map of over eight turns is taken to be in the wrong units, and stays a plane with a warning.

**Tests.** `tests/regressions/regions/test_cylindrical_maps.py`, and three more kinds of map in `tests/cluster/test_distances.py`. Of 672 random narrow or flat maps, 183 differed from brute force before. Of 1,259, none did afterwards.

**Cost.** The manifest of such a map has a flag and a number that 0.2.0 cannot read. An earlier import lacks them, so [they are worked out](l51-earlier-imports.md).
On such a map, `enn` of a landscape that is over half a turn wide takes the slower search: 0.44 core-seconds for 0.32 on 10 M cells, as medians of three turns on a busy machine. `prox` and the default metrics take as long as before.

**Attacked.** A tester compared `enn` and the number of links in windows of about 200 random maps with brute force, and tried 17 projections and grids; that held. An earlier import kept its wrong numbers, so that `change` made up a difference (L51), and a `--bbox` across 180° lost one side (L52).
For N52, Python's 9,354 lines on 140 random world maps in nine CRSs all had the short way's length, 339 of them across the map's edge. For N55, the links of 30 world maps of one to three columns matched pyproj's distances to 1%. Both held.
