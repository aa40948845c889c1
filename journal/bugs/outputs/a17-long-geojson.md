# A17: a long outline could not be written as GeoJSON

Found by an outside reviewer of 0.2.0.

**How it showed.** The job failed after all its work, and blamed the disk.

**Cause.** The file was whole, but GDAL has a limit on one feature when it reads GeoJSON back.

**Fix.** Failed writes are now seen where they happen (A4), so GeoJSON is not read back.

**Tests.** `test_a17_*` in `tests/regressions`.

**Cost.** None. Readers that use GDAL still need that limit raised, as the guide says.

**Second reader.** Wrote an outline with half a million holes as `.geojson`, `.geojsonl`, `.json` and `.kml`. Each job succeeded.
