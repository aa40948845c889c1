# T82: QGIS counted cells that the layer hid, once its side file was gone

Found by a tester of [Z70](z70-changes-that-the-comparison-missed.md).

**How it showed.** The `.aux.xml` with a map's no-data value was deleted while its layer was open. The layer still hid that class, and the census counted it.

**Cause.** The plug-in looked only at the files that were still there. All were older than QGIS, so nothing was compared.

**Fix.** A layer's size, extent, CRS and no-data value are always compared with a new reader's.

**Test.** `test_t82_` in `tests/regressions/jobs/test_layers_that_changed.py`, which fails without the fix.

**Cost.** Each job opens the map once more.

**Attacked** by a tester: about 30 unchanged layers were compared, in nine formats, in archives, rotated, without a CRS and from a saved project. None was taken for changed.
