# T53: ArcGIS's metadata was passed over if it was in capitals, damaged or withheld

Found by a tester of the clients.

**How it showed.** A map in feet had 10,800 ha for 1,003, with the warning that it has no CRS. So it had with metadata in UTF-16, and beneath `gdalbuildvrt`.

**Cause.** The rules for side files left out `.xml`, which most maps do not need.

**Fix.** They hold for it if the GeoTIFF has no CRS. A VRT without a CRS takes the one that GDAL has overlooked in its first member.

**What failed.** Asking a Zarr array twice for its CRS freed the first answer, and crashed the wheel. The test of E33 caught that.

**Tests.** `test_t53_*`.

**Cost.** A VRT without a CRS opens its first member at the start. For the others, see [L57](l57-one-tiles-crs-for-all.md).

**Attacked.** A tester tried metadata that was empty, padded or in Latin-1; that held. A VRT gave a tile the unit of the first tile in spite of its own metadata (L57). A warped VRT still warns that it has no CRS.

**Checked.** The test's control may no longer be refused. A second reader found that stricter, and the other case unchanged.
