# C102, C103: The no-data of a computed array was counted as land

**Found by** the independent test of the clients.

**How it showed.** `land == 1` gave 22.7% forest for 43.2%, with a warning. `land.where(land == 1, 2)` and `land.copy(data=...)` gave the same in silence.

**Cause.** Computing changes the no-data value like any other. The client spoke only if all cells were 0 or 1, and believed any array that still named its file.

**Fix.** An array is refused until `nodata=` is given if it shows no cell of no-data and was computed from a map. The signs of a map are a reader's grid mapping or coordinates, an inherited fill value, or only 0 and 1.
`xarray.where` followed by `rio.write_crs` leaves none of those, and looks like an array that was made by hand. It is told by having only two values, or cells of 64 bits.
Such an array that still names its file is compared with it, and refused if it has a class where the file has no data. `update_map` got `nodata`, so that the question can be answered there.
A map without no-data gives arrays that look the same, even by mere masking. So no question is asked if the array that it came from is still in memory, its file has no gap there, and the classes are at most renumbered (`had_no_gaps`).

terra keeps NA in comparisons and arithmetic, but `%in%` makes FALSE of it. So R asks about a logical map without any NA.

**Other ways.** Asking only where `_FillValue` was inherited misses Debian's xarray, which drops it. One case cannot be seen: an array that lost its no-data and was then masked by something else, as in `(land == 41).where(park)`. It equals a sound array in every cell and attribute.

**Test.** `tests/cli/test_computed_arrays.py`, also with the pinned xarray; `tests/regressions/in_python/test_objects_give_the_programs_numbers.py` for R.

**Cost.** A computed array of a map without no-data may need `nodata="none"`, and so does a handmade one that looks like the result of `xarray.where`. An array that names its file has that part of it read a second time, if it shows no no-data, has no coordinates, or the file names its classes.
