# Y51: QGIS counts the new file behind an open layer (open)

Found by a tester of the rule that a client counts the object that the user holds.

**How it shows.** A layer of 120,000 cells of class 1 was open, and a larger map of class 2 was renamed over its file. The layer kept its size, and its provider still gave 1.
The census counted 480,000 cells of class 2, with no warning. After `reload()` they agree. QGIS's own report of unique values reads the new file too, but within the old extent.

**Cause.** `read_layer` passes on the layer's source, without looking whether that is still the file that the layer opened.

**Why it is open.** It was found too late to try a fix.

**Test.** `test_y51_` in `tests/regressions/test_full_disks_and_open_layers.py`.
