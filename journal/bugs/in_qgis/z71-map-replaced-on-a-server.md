# Z71: QGIS could count the new map on a server while the layer showed the old

What was left of [Z70](z70-changes-that-the-comparison-missed.md). Version 0.2.0 has it too.

**How it showed.** A layer of class 1 was open from a server, where a map of class 2 and of the same length took its place. The layer still showed what it had cached, and the census found class 2.
So it did if the map was in a remote archive, was a member of a VRT, or was named without `/vsi`.

**Cause.** The plug-in noticed only a new length of the layer's own file. GDAL does not give the ETag that it has cached.

**Fix.** The rule for a disk now holds for a server too. A file is beyond doubt only if the server says that it is older than QGIS, and if its length and date are those that GDAL has cached.
Otherwise the layer's cells are compared with a new reader's, once for each ETag. A cached date from a folder's listing may be in whole minutes and another time zone.

**Test.** `test_z71_*` in `tests/regressions/jobs/test_layers_that_changed.py`.

**Cost.** Each job asks the server about each file that GDAL has seen, one after another. The first job on a layer fetches the whole map, while QGIS stands still, if a file is younger than QGIS,
if its server gives no dates, or if it is named without `/vsi`.

**Mended later.** A file that keeps both the length and the old date: [P80](p80-same-length-and-date.md).

**Attacked** by a tester: a remote VRT, nested and warped VRTs, a tar file, a zip file and a subdataset were each refused once the map was replaced, and counted while it was not. The tests fail without the fix.

**The changed tests** were checked by a tester. The first is untouched, and the second gained cases. The control now covers only large maps, since P80 fetches small ones on purpose.
