# L18: R and Python let an output replace the map's own file

Found by a tester of the clients.

**How it showed.** With `overwrite`, `patch_map` on a changed SpatRaster and Python's `save` replaced the land cover by patch ids. R also wrote its map before it refused a bbox in another CRS.

**Cause.** The program protects its inputs, but R gave it a temporary copy, and Python saves without it.

**Fix.** Each compares the name with the map's files, the members of a VRT among them. R checks a bbox's CRS first.

**Tests.** `tests/regressions/clients/test_clients_inputs.py`.

**Cost.** For a map with an sf bbox, R first runs a job of one cell.

**Second reader.** A path and a changed SpatRaster were protected. The file behind a DataArray, or a dataset open for writing, was not (Q6).
