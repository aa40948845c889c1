# S20: a small GeoTIFF can fill the store (open)

Suspected by an outside reviewer of 0.2.0, and real.

**How it shows.** A file of 260 kB, whose strips all point at the same noise, becomes a map of 30 MB for a user who may have 1 MiB. Each further strip costs the file eight bytes.

**Cause.** The quota is looked at only when an import is accepted, and the size of a GeoTIFF's map is not known then.

**Not mended.** Reserving a byte a cell, as a synthetic import does, would refuse real maps that compress fifty times. A limit for each task would refuse real maps
that are uneven, and the root learns the sizes only when they are written. The fix is for workers to report stored bytes as they report cells, and for the driver to stop the import.

**Test.** `test_s20_` in `tests/regressions`, which is expected to fail.
