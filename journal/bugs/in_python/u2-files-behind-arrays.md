# U2, U3: Python counted a file's gaps and its missing end as class 0

Found by a tester of the clients.

**How it showed.** A file that was cut short (U2), or a mosaic or a warp without a no-data value (U3), gave a class 0 if it came as a dataset or a `DataArray`. Its path was refused or counted rightly.

**Cause.** rasterio and xarray read those cells, with none of the program's checks.

**Fix.** Python asks the program about the file behind the cells (`source_checks.py`). A file that is cut short is refused. So are zeros from a mosaic that has gaps there, or whose gaps
cannot be looked for, until `nodata` says what they mean.

**Tests.** `test_u2_*` and `test_u3_*`.

**Cost.** One more start of the program for such an object, and for a mosaic one more census of that part. An array that has lost its `encoding["source"]` is counted as it is.

**Second reader.** Tried clipped, reprojected and renamed arrays, and other names for a file. Gaps were class 0 again with `nodata=255` (T21), a cut file passed under some names (T22), and a mosaic with an undeclared -9999 was now refused (T20).

**Mended since.** [T20, T21 and T22](t20-files-behind-objects.md).
