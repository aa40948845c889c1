# I411: a folder of zones with a tile index was counted by the tiles' outlines

Found by the independent test of the fix of [R306](r306-zones-in-a-folder.md).

**How it showed.** With an `index.shp` among the tiles, the regions 1 to 4 were the tiles, and not the zones. With a `.vat.dbf`, the folder was refused.

**Cause.** Any folder that GDAL opens as vectors was read so.

**Fix.** Tables without shapes do not count. A folder with both GeoTIFFs and shapes is refused, unless `--region-layer` chooses the shapes.

**Test.** `test_a_folder_with_both_tiles_and_shapes_*` in tests/cli/test_every_role.py.

**Cost.** A folder that holds a shapefile beside its map now needs that option, or the shapefile's own name.
