# Placing a polygon

## A region's cells depended on its set

[A check of the promises](checks/promise-check-7.md) found a polygon that gained a cell when it was picked alone. Three things led from the set to the polygon:

- One lattice lay over the box round all polygons, and its worst bend decided into how many parts each edge was cut.
- A set of over 50,000 vertices was moved by interpolation, and a smaller one by PROJ.
- If the set took too many vertices, all of it was done again at the coarsest tolerance.

Now each polygon goes down the tiles by itself, each vertex goes through PROJ, and only a polygon that is too large by itself gets the coarse tolerance.

| Option | Verdict |
|---|---|
| A lattice for each polygon, which also cuts its edges | Not built. It takes 243 calls of PROJ for a plot of 5 vertices, and two neighbours would cut their border differently, so that a cell could count twice. |
| Lattices over fixed squares of about 300 km, remembered; each edge measures its own bend | Shipped. The lattice only shows that the transformation is smooth, and spares short edges the measuring. |

An edge's own bend is smaller than the worst in its box. With the lattice's margin of 2, Antarctica lost a cell on a sinusoidal map. That centre lies under 0.6 m from the edge, within the
tolerance of 0.8 m, but it had been right before. The margin is now 4, and the test is unchanged.

## No sandbox for polygons in the map's CRS

Starting a sandbox took 110 ms for each user, and only 12 stayed idle. Placing needs GDAL for three things, and each has a way round it:

- **Whether the CRSs are the same.** The text tells for WGS 84 in degrees. For a code such as EPSG:5070, a sandbox is asked once for each map. The `ID` at the end of a WKT is not trusted, since
  people edit parameters and leave it. Our first version read only WKT 2, and a test showed that synthetic maps have WKT 1.
- **Validity.** The quick proof for one ring now takes holes too. Whatever it leaves in doubt still goes to GEOS.
- **Reading a file, in `run`.** The API's reader takes GeoJSON where it cannot differ from GDAL's.

Polygons in another CRS go to the user's own sandbox, which keeps its last transformation. Up to 256 stay idle, and two spares are started ahead. That hides the wait of a start, but not its processor time.
Forking sandboxes from one that has loaded GDAL would remove that too, and was not tried.

## What each gains and costs

All is processor time on three cores of a busy machine. The rows for `run` are medians of three runs in turn with 0.3.0, but the last is one run.

| | Before | Now |
|---|--:|--:|
| **Without GDAL:** `run` with one polygon on an imported map in degrees | 105 ms | 27 ms |
| The same on a projected map, which still loads GDAL for PROJ | 127 ms | 130 ms |
| **Without a sandbox:** their time for a question of `bench/observatory.py polygons` | 83 ms | none |
| **Each polygon by itself:** `run`, reading and projecting a million vertices | 311 ms | 403 ms |
| The same for 100,000 plots | 1.10 s | 1.28 s |
| The world's countries on a 250 m map in Goode's projection | 5.8 s | 5.7 s |

Those three cores served 500 polygons a second with a p99 of 38 ms, the senders and etcd included.
A user's warm sandbox takes 0.29 ms for a projected polygon. In one sample each, a first query waited 160 ms without a spare and 75 ms with one.
