# C210: A later mask hid an array's loss of no-data

[One rule for objects](../../objects.md) has since closed what this page calls open, and replaced the search for origins.

**Found by** the author of the fix of C103.

**How it showed.** `(land == 41).where(park)` gave 90 ha for 54, in silence.

**Cause.** Any array that showed some no-data was believed. It has the cells and attributes of a sound map, and names no file.

**Fix.** `array_origins.py` compares it with the opened arrays that are still in memory, and with their files. It passes if it is one of them with a mask, or follows from one and keeps that one's gaps.
It is asked about if it was computed and has data in such a map's gaps. With no origin in memory, a comparison still shows: it has only 0 and 1, and has lost its attributes or has 64 bits.
The same search finds a file's mask band that a masked array has never applied.

**Other ways.** Asking about any data in another map's gaps would refuse a loop that masks one year after another, since only the last opened year stays in memory.
Asking about every array without an origin would refuse `open_rasterio(f).where(park)`, which must need no argument. Wrapping rioxarray's reader would keep the file's name, but it changes a library beneath its other users.

**What is left (C211).** Once the opened array is freed, `land.fillna(21).where(park)` equals the masked map of a file that has 21 there. Likewise a masked map whose side file names a class "No data" equals one without that side file. No check of the array can tell them apart:
`test_such_an_array_equals_one_that_was_only_opened_and_masked` builds both pairs, and their pickles are equal byte for byte. The sound one of each pair was only opened and masked, and so must need no argument.

**Test.** `tests/cli/test_origins_of_arrays.py`, with both versions of xarray. Seven sound forms of each of seven real maps, with and without `masked=True`, met no new refusal.

**Cost.** An array with no-data has its file read once more. On 16 million cells, Python's processor time for a masked array rose from 0.05–0.07 s to 0.14–0.42 s. A computed array may have other opened arrays on its grid read too, up to 200 layers of each.
An array that was computed from several maps may be asked about the gaps of one that it never used.
