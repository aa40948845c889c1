# N70, N71, N72: sound maps that the new checks refused, and a refusal that named the wrong file

Found as we compared each new refusal of a rare map with what 0.2.0 made of it.

| Map | Did 0.2.0 read it rightly? | Now |
|---|---|---|
| N70: a copy of a netCDF file with a `_FillValue` and another `missing_value`, or with a list of those | Yes | Read again, if its no-data value is still the one that it got from that file |
| A `missing_value` but no no-data value ([T52](../in_python/t52-missing-value-without-no-data.md)) | No. `gdal_translate` and `gdalwarp` set one for every kind of marker that we tried, so somebody removed it | Refused until `--nodata` settles it |
| N71: one row or column that xarray cut from a netCDF file ([P50](../in_python/p50-coarsened-row.md)) | Yes | Read again, if the stored geotransform fits that file's own coordinates |
| One row that was computed with, or comes from Zarr, or was saved | Only by luck: it looks just like the coarsened mean of five | Refused, with the way to state its size |
| STAC items of two cell sizes ([U52](../mosaics/u52-stac-items-of-two-cell-sizes.md)) | No. It resampled all of them to the mean | Refused |

N72: the refusal of STAC items with gaps beneath a VRT named `/vsimem/mosaic-0.vrt`, and said to make that again. It now names the user's file, and says to join its tiles.

**Cause.** The checks overlooked evidence that the file has. Messages used the path of our own VRT.

**Tests.** `test_n70_*`, `test_n71_*` and `test_n72_*`.

**Cost.** For N71, Python opens the file once more.

**What failed.** A coordinate's own `encoding` seemed to show that it was only selected from, but `coarsen` keeps it. So the array's is asked, which any computing drops.

**Attacked.** A tester tried copies of a netCDF file as GeoTIFF, COG and VRT, and seven kinds of row or column. Each was right or refused. N72 was only read.
