# A second attack on the way in

Someone who had read the rules and the manual, but not the fixes, tried new cases of the old classes of wrong answer.
The fixed cases held. The new faults were mostly in formats other than GeoTIFF, and beneath VRTs, where GDAL reads by its own rules.
Those that could be detected are now right, refused or warned of, and the last table lists what is left.

## How

One map of 90 x 60 cells was written in many forms. Its cells and patches were counted with NumPy and `scipy.ndimage.label`, and
its area by hand. Results from a file, an imported folder and a cluster were compared as whole documents.
The attack used GDAL 3.6. The new tests of sources were also run with the wheel's GDAL 3.10.

## Found and fixed

| Case | Before | Now |
|---|---|---|
| A classic netCDF or an ENVI file that is cut short | The rest was class 0 | Refused. Its length is compared with its header, also beneath a VRT |
| A narrow window of a wide raw file that is cut short | No error | Refused. GDAL's short cut for such windows is off |
| netCDF bytes with `valid_range` and no `_FillValue` | Cells outside it joined class 0 | No-data. A warning for a VRT or an array |
| A VRT of a netCDF array that was strided, sorted or transposed | A quarter of the area, or other cells | Refused, by the check that rasterio's arrays already had |
| The same without coordinates | No warning | A warning |
| A VRT whose member has since grown, shrunk or changed type | Cropped, or 300 and 400 both became 255 | Refused, by the sizes that the VRT's file notes |
| `--bbox=-20,0,20,30` on a map from 0 to 360 | Half of the box | Refused, with advice to use regions |
| An open rasterio dataset, after `chdir` or after its file was replaced | The other file was measured | The dataset is measured |
| A piece of an uploaded GeoTIFF, sent again with other bytes | It replaced the piece | Its key holds its checksum, and two at one place fail the import |
| A flipped bit in a zip archive | Other cells in 25 of 30 trials, since GDAL compares the checksum only at a member's end | Each member is first read to its end |
| Negative bytes in a classic netCDF file from rioxarray | 256 too high | Signed, as netCDF defines them |
| A misspelt `if_revision` in a query | The delete was unconditional | Refused |
| A TIFF with several pages; JPEG; rioxarray without its file's mask | No word | Warnings |
| CSV or FlatGeobuf with the wheel | GDAL's "not recognized" | The refusal names the missing driver |
| Six imports with `overwrite` and the same `if_revision`, at once; a delete during one | Four succeeded; the name came back | [The revision must hold at the end](conditional-names.md#two-imports-of-one-name) |
| A passing disk error under netCDF's library | The run failed | The file is awaited and the step repeated, except as below |

## What held

| Case | Result |
|---|---|
| 20 other formats, whole and cut by a third; netCDF-4, gzip and Zarr chunks cut short | Right, or refused. A text file of points that is cut at a line cannot be told from a smaller map |
| Masks and alpha through four kinds of VRT; a lost member; overviews | Right, or refused |
| Int64 and UInt64 at their limits, 3 bits, Float16; no-data of -9999.9 in five forms | Right |
| Thresholds at 0.3 and 0.7 on Float32, in files, VRTs, tiles and arrays | Right |
| Rotated, south-up, east-to-west; feet, kilometres, grads, Mars; a CRS that contradicts the coordinates | Right, or no areas and a warning |
| Tiles with a mask, PixelIsPoint, links and capital letters | Right, or refused |
| Polygons in nine CRSs and six formats; terra's seven types and its VRT | Right |
| Arrays that are big-endian, reversed, masked, coarsened or transposed | Right |
| Servers that ignore, shift or cap ranges, give 429, or turn into a login page | Right, or refused |
| 12 maps and 14 jobs with ranges, groups, bboxes and metres: file, folder and cluster | The same numbers |
| `import --reclass` and `--group`, against `run` | The same numbers |
| Races of six for one restore and one set of regions, and of four for a free name; a replayed or stale delete | One wins, and nothing is undone |
| A rehearsed restore: changes, and `take-over` while the cluster runs | Nothing changed |
| Jobs with no cells, one cell, `--tile 1` or `--grid 1` | Done |

## Not fixed

| Case | Why |
|---|---|
| A disk's error while HDF5 first reads a file's header: 10 of the first 215 accesses, in a run of 616 | HDF5 1.10 keeps the broken handle, and finds it again by the inode. The run fails, and is never wrong |
| A missing Zarr chunk | Zarr allows the gap |
| A shifted range through `/vsicurl/` | GDAL does not check it. Our own reader does |
| Members of a VRT with different no-data values | The first one's value is left out of all, which is what the VRT says |
| Negative bytes in a VRT of a classic netCDF file from rioxarray | GDAL takes them as unsigned. The patches are right, and the codes 256 too high |
| A netCDF file with no coordinates and no geotransform | Its rows are reversed, as in QGIS, but not in xarray. Only windows and positions differ |
| One row of a strided array; `array * 10` with a `_FillValue` | Nothing in the array shows that its height or its no-data value is out of date |
| No warning of an absent class, with `import --reclass`, or with `*` on a file of more than a byte a cell | The numbers are right |
| `--nodata -9999.9`, `--reclass 200000=1` | Refused. A range such as `200000..200000` does the same |
