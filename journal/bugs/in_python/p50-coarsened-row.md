# P50: an array that was coarsened to one row kept its old cell height

Found by a tester of the clients.

**How it showed.** `array.coarsen(y=20).max()` of 20 rows gave 3.6 ha for 72. One column and one cell did the same.

**Cause.** One coordinate gives no spacing, so the height came from the stored geotransform, which xarray does not update. Only a stale width was taken as a sign of that.

**Fix.** The stored height holds only if the stored geotransform puts the row where its coordinate does, or if the array is a plain slice of what rioxarray read. Otherwise the map is refused. The true height cannot be known: the mean of five rows looks just like the middle one.

**Tests.** `test_p50_` in `tests/regressions/metrics/test_one_row.py`.

**Cost.** A slice of one row or column, other than the first, is refused too once it has been computed with, or if it comes from Zarr without rioxarray ([N71](../reading/n70-sound-maps-refused.md)). The refusal names `.rio.write_transform()`.

**An array that has lost a coordinate** is refused if the spacing of the other contradicts the stored geotransform.

**What cannot be mended.** A row that `coarsen` was told to place at its first row (`coord_func`) has the very coordinates and attributes of a first row that was computed with.
An array that was coarsened only along a coordinate that it has lost looks just like a slice, and gets the warning that nothing confirms its geotransform. Both are among [the limits](../../../docs/reference/limits.md#maps).

**Second reader.** A tester tried 21 ways to make one row. The refusal's advice gave the wrong area ([U51](u51-advice-for-one-row.md)). A coarsened row that is given its old `encoding` back, or a row out of a strided slice, keeps the stored height.
