# T54: a netCDF or Zarr file of a computed array lost its CRS

Found by a tester of the clients.

**How it showed.** After `land.where(land > 1).to_netcdf(...)`, feet counted as metres, with the warning that the map has no CRS.

**Cause.** xarray drops `grid_mapping`, and keeps `spatial_ref` only as a coordinate. Python followed that, but the program did not.

**Fix.** It follows the same rule. A Zarr array that is named by its own folder finds the variable beside it.

**Tests.** `test_t54_*`.

**Cost.** Such maps' areas change.

**Attacked.** A tester tried a group, two variables, a second CRS and a server; all held.
