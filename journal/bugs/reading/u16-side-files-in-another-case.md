# U16: a mask whose name differed in case was passed over

Found by a tester of the wheel.

**How it showed.** `Land.tif` with `land.tif.msk` had its masked cells counted, with no warning. Uploaded with `land.tfw`, it lost its place.

**Cause.** The fix of [L19](l19-world-file-in-another-case.md) knew only world files, and only the user's own disk.

**Fix.** It now holds for each side file that matters: on any disk, among tiles and in an upload. One that belongs to another map is not taken. Among the tiles of a bucket such a name is refused.
In an archive GDAL finds masks and world files itself. A single file on a server has no listing, so there the name must match.

**Tests.** `test_u16_*` in `tests/regressions/reading/test_side_files_in_another_case.py`.

**Cost.** The folder of a map is listed once, and a few times by each worker.

**Second reader.** Among tiles, `.AUX.XML` was still passed over (F22). An output named `land.tif` removed the mask of `Land.tif` (F23).
