# E35, E36, E39, E40: sound maps were refused

We found E35 and E36 as we checked our own fixes. A tester found E39 and E40 by running our tests on the wheel.

**How it showed.** These were refused: `/vsicurl_streaming/` on a server with neither ETag nor time (E35), and a tile index or STAC collection beneath a VRT (E36).
So were `ZARR:"http://..."` with the wheel (E39), and a VRT of an ILWIS map in an archive (E40).

**Cause.** E35 and E36 were refusals that this version's fixes had added. GDAL 3.10 takes no bare URL for a Zarr array. In E40 our check of checksums asked libtiff about
a header while GDAL was opening it, and GDAL gave up at the error that this left behind.

**Fix.** One download is of one version, so it is used. GDAL is given a VRT that names our own VRT of the tiles. The URL gets our prefix. The check leaves no error behind.

**Tests.** `test_e35_*`, `test_e36_*`, `test_e39_*` and `test_e40_*`.

**Cost.** Beneath a VRT, a mosaic was still refused if its name had no `.gti`, no `json` and no driver's prefix. That was [E43](../mosaics/e43-mosaics-of-any-name.md).

**Second reader.** For E36, tried both kinds of mosaic beneath plain and warped VRTs, also from another folder. For E35, a server without ETags. All were counted rightly.
