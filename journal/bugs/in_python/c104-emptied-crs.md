# C104: After `xarray.where`, feet and Mercator were taken as metres

**Found by** the independent test of the clients.

**How it showed.** 100 ha in place of 9.29 and 37.97.

**Cause.** xarray keeps the coordinate `spatial_ref` and empties it. That was read as a map that never had a CRS.

**Fix.** An empty grid mapping is refused until `crs=` is given. One that `open_dataset` has left behind in the Dataset is read from the file.

**Test.** `tests/cli/test_computed_arrays.py`.

**Cost.** A new refusal.
