# Z71: QGIS may count the new map on a server while the layer shows the old (open)

What is left of [Z70](bug-z70-changes-that-the-comparison-missed.md). Version 0.2.0 has it too.

**How it shows.** A layer of class 1 is open from a server, where a map of class 2 and of the same length takes its place. The layer still shows what it has cached, and the census finds class 2.
The numbers are right for the map that the server now holds. By reading, the same goes for any new length if the map is in a remote archive, is a member of a VRT, or is named without `/vsi`.

**Cause.** The plug-in notices only a new length of the layer's own file.

**What was tried.** Comparing the lengths mended the usual case. GDAL does not give the ETag that it has cached. Its cached date may come from a folder's listing, so it may differ for an unchanged map.
That was not tried, and neither was a comparison of all cells before every job: it would fetch the whole map while QGIS stands still.

**Test.** `test_z71_` in `tests/regressions/test_layers_that_changed.py`, expected to fail.
