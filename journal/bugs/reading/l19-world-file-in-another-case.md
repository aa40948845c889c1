# L19: a world file whose name differed in case was not found

Found by a tester of the clients and their sources.

**How it showed.** `Land.tif` with `land.tfw` had 12 ha for 10,800, with the warning that it had no geotransform.

**Cause.** GDAL ignores case only in a listing of the folder, and we turn those listings off.

**Fix.** If a world file is absent from a disk, `raster/files/world_files.cpp` lists its folder, once, and takes one that differs only in case. A server cannot
be listed, and workers read only the names that belong to the map, so there the warning stays.

**Tests.** `test_l19_*` in `tests/regressions/reading/test_misread_maps.py`.

**Cost.** One listing for each folder of maps that lack a geotransform of their own.

**Second reader.** Tried such a map beneath a VRT and a warp, and imported it. All were right. In a zip archive the warning stays, and as a tile it is refused.
