# A verdict on an object depends only on that object

The clients searched the whole process for the map that an array came from. The same call then passed or failed with the garbage collector.
Now only the object and its own file are read, and the caller confirms what they cannot show.
This closed C211, C216, C414, C416, U207 and U211.

## The problem

xarray drops an array's file at the first computation, and stars never keeps more than a base name. To find the origin, Python walked `gc.get_objects()`, and R walked
`sys.frames()` and looked into the working folder. [C211](bugs/in_python/c210-a-later-mask.md), [C216](bugs/in_r/c216-steps-that-leave-no-sign.md) and [C416](bugs/in_r/c416-derived-numbers-clear-a-comparison.md)
were the cases in which the origin was gone, and [C414](bugs/limits/c414-two-needless-refusals.md) the one in which a stranger was taken for it. Their tests prove that the sound object and the spoilt one are equal, so no further search could help.
The guards also refused common first steps (U211): `coarsen` or `rio.reproject` of a map without gaps, and a fresh `odc.stac.load`. Their message said that no-data "would now count as a class", of a map that had none.

## The options

| Option | Verdict |
|---|---|
| Ask about every object that differs from its file | It is never wrong. But `open_rasterio(f).where(park)` would need an argument, and people who must always confirm stop reading. |
| Count every array that declares a no-data value | xarray 2026.9 keeps `_FillValue` through a comparison and through `// 10`, so both would count no-data as land. |
| Count what was loaded, cut, masked, resampled or filled, and ask about what looks compared or computed | Chosen. |

## Where two objects are equal

| The pair | Verdict | Why |
|---|---|---|
| `(land == 41).astype("uint8").where(park)`, and a map of 0 and 1 after `.where(park)` | Ask | The first is the commonest way to a habitat map. We first meant to tell them apart by the attributes and the cell type, but that works only with an old xarray. |
| `land // 10`, and `land.where(land != 255, 2)`, both in whole numbers | Ask | Neither has a gap. A resampled array differs from both, since its steps are no longer those of its stored geotransform. Writing that anew removes the sign, and then it is asked about too. |
| `land.where(land == 41, 2)`, and `fillna(2)` of a map with one class, both with NaN as no-data | Ask | Our first version counted both as filled in, and so brought back [C102](bugs/in_python/c102-no-data-of-computed-arrays.md). With three values or more, the fill is data. |
| `(land // 10).where(park)` of an array that was opened without `masked=True`, and a masked map that has a class 25 | Count | The second must need no argument. The manual says to open with `masked=True`. |
| A masked array whose side file named a class "No data", and one that had no side file | Count | The same. |
| A stars mosaic of factors, and a VRT that stars has read | Ask | A path or a proxy of the VRT needs no argument. A netCDF file looks like a VRT too, but for the size of its blocks. |
| A stars comparison with `NA`, of a factor that lost a class and of plain numbers | Ask | |

Python confirms with `nodata=`, which it had already. R had a different trick for each case, such as `x * 1`, and now has `as_is = TRUE`.

QGIS compares a layer only with its own file, so it already follows the rule. It reads the process's open files only to decide whether that comparison is needed.

## Tests

`tests/cli/test_origins_of_arrays.py` runs the rule with both versions of xarray. `tests/regressions/in_python/test_loaded_arrays.py` has U207 and U211, and `test_steps_in_stars.py` has R's cases.
