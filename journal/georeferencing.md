# Georeferencing is interpreted once

Python, our C++ and GDAL each had their own idea of where an array lies, and ordinary xarray data was mismeasured in silence.
Now every source only reports what it says, and one function draws the conclusions: coordinates decide, and contradictions are refused.
Every result also states its cell size, its no-data and the share of cells left out, so that a reader can catch what we do not.

## The problem

A reviewer fed the program what other people's software writes, and compared the total area in hectares.

| Input | We said | The truth |
|---|--:|--:|
| Every second cell of Augusta, saved by xarray as netCDF | 6,712 | 26,849 |
| 100 x 100 cells of 1 km, with a CRS in metres | 1 | 1,000,000 |
| A netCDF file in (lon, lat) order, through rasterio | 118.9 million | 71.1 million |
| The same ground as a plain array, with rioxarray's negative cell height | 52.5 million | 71.1 million |

The first was right as an array and wrong as a file. The third was refused areas as a file and wrong as an array. Each earlier fix had
gone into whichever of the two readers had the bug.

## Options

1. **Mend each reader.** That is how we got here.
2. **Have Python write netCDF or Zarr,** so that it uses the reader of files. Those formats are [read by one thread](unsafe-readers.md),
   and writing them needs more packages. We did not build it.
3. **Have Python copy the coordinates into its VRT, as JSON.** The cells stay in a TIFF that all threads read. We chose this.

`raster/crs/evidence` gathers what a source says, `coordinates` fits a grid to it, and `georeference` decides. Python lost its
table of axis names, its fit and its conversion of units.

## Decisions

- **Coordinates outrank a stored geotransform, and that is not a contradiction.** xarray never updates the attribute, so refusing would
  refuse every sliced array. The stored terms are still used where they agree, because they have less rounding error.
- **An (x, y) array is transposed,** in a wrapper of 50 lines. A geotransform with only rotation terms would have served for projected
  maps, but true areas in degrees need rows that follow the parallels.
- **We tell GDAL the order of a netCDF file's rows.** It reverses them for some files and does not say which. The same ascending y was
  reversed when it had a `units` attribute, and not without one.
- **Kilometres are converted, and other mismatched units are refused.** Kilometres with a CRS in metres are usual in CF files. Metres
  with a CRS in feet are someone's mistake, and we cannot tell whose. A unit that is only left over in a GeoTIFF's metadata is ignored
  when it conflicts, because `gdalwarp` copies it unchanged.
- **How the map was read goes under `run`.** A mosaic with gaps and a GeoTIFF with a no-data value hold the same map, and their results
  stay equal outside `run`. The share left out belongs to the answer, and is beside the digest.

## Wrong guesses

- We first refused a plain array that has a CRS and no origin. An existing test did just that, with good reason: in a projected CRS the
  areas do not depend on the origin. It is now refused only in degrees, and otherwise gets a warning.
- We meant to find regions that overhang the map from their placed polygons. But placing clips polygons in another CRS to the map. So
  the regions near the map's edge are sampled before they are placed.
- The warning of an absent class first watched the cells that a job with regions read. Those depend on its tiles, and a result must not.
  A large file is now searched in a fixed sample and under the regions.

## What remains

- A map without a CRS, with cells of exactly 1 and a corner at 0, 0, has the same numbers in degrees as a simulated landscape has in
  cells. No rule can tell them apart, so it is still measured in metres, with a warning. Cells of 2 or 5 now get no areas.
- An array that was computed from one that rasterio misplaced has lost the name of its file, and shows no other sign.
- Zeros around a clipped map are recognized from the result, as a few large patches that reach the first row. Reading the corners at
  each opening would have cost four requests to a remote file. So jobs with a reclass, a window or regions get no such warning.
