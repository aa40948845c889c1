# Y51: QGIS counts the new file behind an open layer

Found by a tester of the rule that a client counts the object that the user holds.

**How it shows.** A layer of 120,000 cells of class 1 was open, and a larger map of class 2 was renamed over its file. The layer kept its size, and its provider still gave 1.
The census counted 480,000 cells of class 2, with no warning. After `reload()` they agree. QGIS's own report of unique values reads the new file too, but within the old extent.

**Cause.** `read_layer` passes on the layer's source, without looking whether that is still the file that the layer opened.

**Fix.** Before the job, `open_layers.py` compares the layer with a new reader of its file: grid, CRS, type, no-data value and cells. If they differ, the job is refused, with the advice to add the layer again.
The old map cannot be counted, since only QGIS still holds it. A map that is given by its path means the file, and is not compared.

**Tests.** `test_y51_*` in `tests/regressions/outputs/test_full_disks_and_open_layers.py`. By hand: seven formats, each replaced in eight ways.

**Cost.** Nothing is read for a file that is older than the running QGIS and still the layer's. Otherwise QGIS waits while about 16 million cells are compared, for some 0.2 s.
If the layer holds another file than the one under its name, all cells are compared up to the first difference: up to 4 s for 400 million.

**What it missed.** A change outside the 16 sampled strips of a larger map, archives, and maps on a server. [Z70](z70-changes-that-the-comparison-missed.md) compares all cells, at another cost.

**What failed.** In QGIS 3.22 the provider's `timestamp()` is empty, and its `clone()` already reads the new file. GDAL's netCDF driver gave the new reader the old file, until its name was spelt in another way.

**Attacked.** A tester tried eight formats, rotated maps, pyramids and reloading. It held, but an unchanged layer with early resampling was refused (F72).
