# C203: A cube from stackstac was half a cell off after a step in rioxarray

**Found by** the independent test of the clients' fixes.

**How it showed.** Its corner moved by 5 m after `rio.write_crs`.

**Cause.** The fix of C114 passed over any array with a `GeoTransform`.

**Fix.** The coordinates are held against `attrs["transform"]` whenever that is there. That mended `rio.write_crs`, but a clip deletes that attribute.
A run of stackstac 0.5.1 itself showed that its cubes also have `attrs["spec"]`, with the same grid, which outlasts a clip. That is now read too (`corner_coordinates.py`).
Where corners and centres look alike, the user is asked for `cell_size` and `origin`. That is so after thinning or coarsening by an even step, and for a cube that has only its coordinate `epsg` left. So it is for an array with no sign at all, if a cube in memory has its coordinates as corners.

**Test.** `test_c203_`, and `tests/cli/test_origins_of_arrays.py`.

**Cost.** A thinned or coarsened cube is asked about even if it was made with `xy_coords="center"`.

**Later.** A cube that had lost both its attributes and its coordinate `epsg`, and was then padded, still lay half a cell off. It was recognised only if *all* its coordinates were those of a cube in memory. Some now suffice, and `test_a_cube_of_stackstac_keeps_its_place_or_is_asked_about` has the case.
A cube that rioxarray has *reprojected* is another matter: rioxarray took the corners for centres when it resampled, so the cells themselves have moved.
