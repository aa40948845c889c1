# I501: a VRT lost the names of its tiles' classes

Found by reading the fix of [C402](../in_qgis/c402-arcgis-names-in-qgis.md), and then reproduced.

**How it showed.** A map whose `.vat.dbf` calls 3 "No data" is asked about, and so is its folder. Through a VRT from `gdal_translate`, `gdalbuildvrt` or `gdalwarp`, 3 was 21% of the landscape, and no class had a name.
`gdalbuildvrt` did the same to an attribute table in an `.aux.xml`.

**Cause.** Only the VRT's own band gave names, and those tools do not copy them.

**Fix.** The VRT takes the names of the members whose values it keeps, at any depth. If its own names conflict with theirs, it keeps only its own. A code on which the tiles disagree gets no name.
The first tile alone would not do, since ArcGIS lists only the classes that a tile holds.

**Tests.** tests/cli/test_names_beneath_a_vrt.py, with Debian's GDAL and the wheel's.

**Cost.** Such a VRT now needs `--fill`, as its file does. A small window of 2,000 local tiles with names takes 1.4 to 1.9 s, up from 0.5 to 0.6 s. Without names it takes 0.5 to 0.7 s, as before (three alternating runs each, on a busy machine).
The first tile is always opened, so a server that fails for it fails a window elsewhere too. [I505](../mosaics/i505-names-of-remote-tiles.md) is what is left.
