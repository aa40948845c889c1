# Y51: QGIS counts the new file behind an open layer (open)

Found by a tester of the rule that a client counts the object that the user holds.

**How it shows.** A layer of 120,000 cells of class 1 was open, and a larger map of class 2 was renamed over its file. The layer kept its size, and its provider still gave 1.
The census counted 480,000 cells of class 2, with no warning. After `reload()` they agree. QGIS's own report of unique values reads the new file too, but within the old extent.

**Cause.** `read_layer` passes on the layer's source, without looking whether that is still the file that the layer opened.

**Why it is open.** No safe fix was found in the time left. In QGIS 3.22 the provider's `timestamp()` and `dataTimestamp()` are empty, and its `clone()` already reads the new file.
Only the layer's own provider holds the old one, and an algorithm's thread may not read from that. Comparing sizes would miss a map on the same grid.
Not tried: comparing that provider's cells with a clone's in `prepareAlgorithm`, only when `/proc/self/fd` shows the file as deleted, and refusing if they differ.

**Test.** `test_y51_` in `tests/regressions/test_full_disks_and_open_layers.py`.
