# L30: the CRS in ArcGIS's metadata was still overlooked in three cases

Found by a tester of the fix of [E32](e32-arcgis-metadata.md).

**How it showed.** A map in feet had 10,800 ha for 1,003, with the warning that it has no CRS. That is so with a placeholder `LOCAL_CS` in the GeoTIFF, and under the name `GTIFF_DIR:`.
The wheel of 0.2.0 was right in both, so that fix caused them. Debian's build also overlooks the code 102718 if it is called EPSG.

**Cause.** The metadata is read only if GDAL gives no CRS at all, and only beside the name as it was given. GDAL 3.6 does not try such a code as Esri's.

**Fix.** The metadata also counts beside a local CRS, and beside the file within a `GTIFF_DIR:` name. A code above EPSG's range is Esri's.

**Tests.** `test_l30_*`.
