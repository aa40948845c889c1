# T59: a GeoTIFF lost its no-data value under two of GDAL's names

Found by a tester of the clients.

**How it showed.** `GTIFF_DIR:1:map.tif` ignored the value in `map.tif.aux.xml`. `DERIVED_SUBDATASET:` ignored even the file's own.

**Cause.** GDAL keeps notes for each name apart, and gives a derived dataset no such value.

**Fix.** The first image is opened as the file itself if that has notes. A derived dataset of a map with no-data is refused until `--nodata` is given.

**Tests.** `test_t59_*`.

**Cost.** That refusal comes even if no cell is no-data.

**Attacked.** A tester named the first image on a disk and on a server, under both versions of GDAL; that held.
