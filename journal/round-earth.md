# Placing polygons on a round Earth

Release 0.1 moved only a polygon's vertices into the map's CRS, which is wrong wherever a projection tears, wraps or ends.
We now define a region by its cells' centres, and halve the map into tiles until each tile is simple.
No rule names a projection, and the usual job needs only one tile.

## The problem

On a map from 0 to 360 the USA had no area. A box over Fiji became the rest of its band of latitude, polar caps got no cells,
and Antarctica covered a map of the United States. All had exit status 0.

The old tests compared us with `gdal_rasterize`, which moves only vertices too, and nearly all their maps were a few kilometres
wide. The new reference, `tests/support/ground_truth.py`, moves every cell's centre into the polygon's CRS with pyproj and asks
Shapely. Areas are also checked against `pyproj.Geod`. The old code fails 41 of the 48 tests in `test_round_earth.py`.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Cut polygons at 180 and close them round the poles | It needs a rule for each kind of projection: conics tear opposite their own meridian, and Goode's in four more places. |
| Ask every cell | At about 0.3 µs a point, 3 billion cells take 15 minutes. |
| Ask only the cells along borders | The work follows the borders' length in cells, and the outlines become staircases. |
| Move vertices where that is safe, and ask cells where it is not | Chosen. |

`src/regions/project.h` lists the four cases. Whether moving is safe is judged from 9 x 9 samples (`lattice.h`): all have a
place, they come back to where they were, and their fourth differences are small beside their second. The second differences
also say how finely to cut an edge, so no edge is tested on its own. Longitude and cylindrical projections are the same case:
x has a period, which is measured and not looked up.

## Cost

Processor time for placing alone, on one thread of a busy machine. The districts are those of `bench/regions.py`, with
591,000 vertices. The countries are Natural Earth's, with 10,643.

| Polygons | Map | ms |
|---|---|--:|
| 3,000 districts, in the map's CRS | EPSG:3035, 60,000 columns | 2 |
| the same in longitude and latitude, each vertex through PROJ | the same | 200 |
| the same, interpolated between the samples (shipped) | the same | 87 |
| countries | EPSG:5070, 30 m | 20 |
| countries | EPSG:3031, 30 m | 150 |
| countries | sinusoidal world, 463 m | 140 |
| countries | Mollweide world, 1 km; 100 m | 870; 2,100 |
| countries | Goode world, 250 m | 6,700 |
| three caps in EPSG:3413 | longitude/latitude world, 10 m | 6,400 |

A thread's first placing takes 20 to 55 ms more. For the districts, reading their 23 MB of GeoJSON (320 to 680 ms) and checking
them (80 to 115 ms) now cost more than placing them. The slow rows ask cells along the rim of the world, or move long edges
for many tiles.

## What we got wrong

- We guessed that a margin of four steps round the samples would hold all of a tile's ground. It lost cells at the foot of a
  Mollweide map and on the rim of an azimuthal one, where much ground lies in the last cells. The edge of the world is now found
  by bisection.
- We left a box's own sides out of the round trip, since they often lie on a pole. A sinusoidal polygon that overhung the world then
  wrapped round, and got twice its cells. Random polygons found that; the fixed cases had not.
- Near a pole we first gave a footprint no bounds at all. Three caps on a 10 m world map were then not placed in three minutes.
- Overlapping the two sides of a split at 180 counted the centres on that meridian twice. Moving all polygons three micrometres
  east does not.

After those fixes, 273 random jobs, each with random polygons in one of the tests' CRSs on a map in another, had no wrong cell
among 3.4 million.

Sampling is no proof. A tear or a piece of ground that no sample shows would be missed.

## Strangers' polygons and CRSs

**A CRS can name a file.** GDAL gives no access to the hooks through which PROJ opens files, and PROJ opens some while it parses.
So `crs_text.h` screens the text first. It refuses none of the 13,107 CRSs in PROJ 9.1's database. The test tries 13 spellings and
watches the file with inotify; without the screen, 3 of them open it. Since WKT is now safe to accept, every client sends polygons as
they were drawn, and one piece of code places them.

**GEOS needs quadratic time** for a comb of diagonal teeth. Its flag for interrupting is shared by all threads, so its callback
throws instead, when the calling thread's own processor time is up. OGR then returns 2 from `IsValid`, which we at first took for true.
The test of holes has no callback, so its time is estimated beforehand.

**A tree of JSON values** took a control node to 2.6 GB for 30 MB of `{},`, sent as a set and then in two jobs. `json_view.h` walks the text in place.
