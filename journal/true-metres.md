# A metre is a metre on the ground

**Problem.** Areas and lengths were the map's own. Web Mercator was up to 164% too large with a warning, and equal-area grids had wrong lengths without one.
**Choice.** Cylindrical maps are measured row by row, like maps in degrees. Elsewhere a figure whose size is over a tenth off is empty, or refused if it is named.
**Cost.** A cylindrical map is as slow as one in degrees. Nothing that is stored changes its layout.

## How we knew

On the MODIS grid at 125° E, 45° N, `te` was 1,016,508 m where geodesics give 1,418,423. Only areas were checked, and that grid keeps them.
A buffer of 1 km on Web Mercator at 62° N reached 470 m. Our sample of Rhode Island is in Web Mercator: its area was 948,059 ha, and is 529,459.

## The latitude of a row

| Option | Outcome |
|---|---|
| Ask PROJ for each row | Not built. Workers must agree to the bit, PROJ's functions differ between processors, and a node may only ask it in a sandbox. |
| Store a fitted curve in the manifest | Not built. Earlier imports have none, and each node would fit its own. |
| Closed formulas from the text of the CRS, in the four basic operations | Chosen. Ten spacings take 120 lines. PROJ confirms three rows when a file is opened, and a CRS that fails is judged like any other. |

`Ruler` had taken the height of a row for a constant in three bounds. Using the least height of the whole map would have been right but slow: on a world map in
Mercator it is a twelfth of the greatest. The bounds now walk outwards from the row in question. Two callers had asked about row 0 for all rows.

## What is stored

A new flag in the manifest would have made 0.3.0 call every new projected map damaged, during an upgrade or after going back. But it reads the number for
"the size is known" as any non-zero number. So that number now carries the three figures of the distortion, and 1 means that nobody has judged the map.
Only such a map, or one that is over a tenth off somewhere, makes a reader ask PROJ. An earlier import in UTM needs no question: its projection keeps angles, and its areas had been checked.

The question costs 0.1 s, mostly for loading GDAL: `run` on a tiny earlier import in an azimuthal projection takes 0.125 processor seconds, and 0.021 on a new one (medians of five).

## Which figures are lost

- Leaving out all sizes together was simplest, but would take the areas from every world map in Mollweide or on the MODIS grid, where they are right. So areas and lengths are judged apart.
- Shares are a third kind. A small map that is stretched by half has the right `pland`, and a hemisphere in a stereographic projection does not.
- Judging the whole map would refuse a window in the middle of a world map. Asking PROJ about each window would start a sandbox on each worker for each job. So a distorted map keeps 33 by 33 scales in memory.
- Measuring each cell of any projection was not built: the kernels add sizes by row, and sizes by cell would slow them all.

## Kilometres without their unit

terra and stars drop the unit of a netCDF file's coordinates. We had hoped that the distortion would show it, but at the origin of EPSG:3035 areas are true.
The sign is that the map lies within 20 km of the origin and outside the CRS's land, and would lie inside at a thousand times the coordinates.
The area of use alone missed the British grid, whose origin is in the sea within it, so a false easting counts too. A polar grid shows nothing either way.
The program refuses such a file, since nothing says where it came from. R converts an object, since both packages are known to drop the unit.
