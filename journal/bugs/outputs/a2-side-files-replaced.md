# A2: side files replaced other files without `--overwrite`

Found by an outside reviewer of 0.2.0.

**How it showed.** `run land.asc --polygons land.shp` rewrote the map's `land.prj`. Two outputs could also share a `.dbf`.

**Cause.** Only the name that was given was checked, but every file that the driver made was renamed.

**Fix.** `names_of_output` lists every name that an output takes. Each is checked against `--overwrite`, the inputs and the other outputs before the
job, and `Publication` checks again as it renames. A file that a driver makes and the list lacks never replaces anything.

**Tests.** `test_a2_*` in `tests/regressions`, and the tests of side files in `tests/cli/test_publishing.py`.

**Cost.** `land.asc` and `land.shp` cannot lie in one folder, since both need `land.prj`. The job is refused and asks for another name.

**Second reader.** Aimed outputs at some 30 inputs: side files, members of nested and warped VRTs outside the window, files of regions, legends and
links. The maps, regions and legends were all spared.
