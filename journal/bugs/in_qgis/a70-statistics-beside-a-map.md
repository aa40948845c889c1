# A70: QGIS froze while it compared every cell of a map that had not changed

Found by a tester of [Z70](z70-changes-that-the-comparison-missed.md), whose fix caused it. No released version has it.

**How it showed.** After a layer was removed and added again, a job on two small plots of 1.6 billion cells held QGIS up for 11.9 s, where it had taken 0.2 s.

**Cause.** QGIS writes an `.aux.xml` beside the map, and any file of the layer that was younger than QGIS put the cells in doubt.

**Fix.** A young `.aux.xml` or `.ovr` has only the layer's size, place, CRS, no-data value, scale and offset compared.

**Test.** `test_a70_` in `tests/regressions/jobs/test_layers_that_changed.py`, which reads 130 MB without the fix.

**Cost.** None. Z70's cost stays for a map, or a VRT, that was itself written while QGIS ran.

**Attacked** by a tester: a new no-data value in the `.aux.xml` was refused, new pyramids and statistics were passed over, and a later edit of a cell was refused. Its test fails with the fix reverted.
Deleting an `.aux.xml` that held the no-data value went unnoticed (T82).
