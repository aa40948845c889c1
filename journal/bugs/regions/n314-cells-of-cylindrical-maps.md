# N314: sizes in cells on several maps go by a cylindrical map's own metres, and not those on the ground

Found by the independent test of the fixes to sizes and codes.

**How it showed.** At 52° N, cells of 30 m in Web Mercator are 18.5 m wide, and those of a Mercator that is true there are 30 m. `--edge-depth 10` on both was taken in silence, as it was beside EASE-Grid. But cells of 30 m in Web Mercator and in UTM at the equator were refused as differing, even with `--map-units`.

**Cause.** `have_cells_of_one_size` in `src/census/same_place.cpp` compares `cell_on_the_map()` and `is_cylindrical`, whatever the two CRSs and the job's `map_units`.

**Fix.** Cells in different CRSs are compared as the job measures them, in the middle of each map.

**Test.** `test_n314_*` in `tests/regressions/regions/test_cells_of_cylindrical_maps.py`.

**Cost.** Not timed. It is one comparison for each map, and some jobs on several maps must now give their sizes in metres. The clients had a copy of the mistake: [R301](../in_r/r301-copies-of-a-check.md).
