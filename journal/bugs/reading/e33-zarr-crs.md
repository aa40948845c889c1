# E33: Debian's build overlooked the CRS of a Zarr array

Found by a tester of the clients.

**How it showed.** An array in feet, as rioxarray writes it, was taken to be in metres, with a warning that it had no CRS.

**Cause.** GDAL 3.6 does not follow `grid_mapping` in Zarr.

**Fix.** We read `crs_wkt` or `spatial_ref` from the array that it names.

**Tests.** `test_e33_*`.

**Cost.** One more opening of such a map. A grid mapping without WKT still gets the warning.
