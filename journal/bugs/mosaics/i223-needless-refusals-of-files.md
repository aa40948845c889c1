# I223: quotes between spaces, and an index among tiles, were refused

Found by the independent test of the core. The fixes of [I102](../regions/i102-inch-marks.md) and [I108](../outputs/i108-unready-tiles.md) caused them.

**How it showed.** A CSV file with spaces for separators and quoted WKT had "a quote within a cell". `index.shp.zip` or `mosaic.tif.vrt` in a folder was taken for a missing tile.

**Cause.** The check of quotes knew no such separator, though GDAL does. The check of folders went by `.zip` and `.tif`.

**Fix.** Spaces separate if the header has no other separator. A current GDAL finds no shapes in such a file, which is then refused for that. Those two kinds of file are skipped, with the usual warning.

**Tests.** tests/cli/test_files_as_saved.py.

**Cost.** None.
