# K118: cells of one degree from 0, 0 are taken as metres

Found by the independent check of what the documents admit. [One rule for units](../../units.md) has since closed it.

**How it shows.** A map without a CRS, of 60 x 60 cells of one unit with a corner at 0, 0, has 0.36 ha. If those are degrees, it has 3.7 billion.

**Why it stayed.** The simulated landscape that comes with landscapemetrics has the same georeference, with 30 cells for 60. It is in metres, and must keep its result without an option.
Nothing in the two files tells them apart but the number of cells. A map that is 360 cells wide, or has its corner anywhere else, already gets no sizes.

**No rule can mend it while that holds.** A true map of 0 to 30 degrees east and north, in cells of one degree and without its CRS, has the same header as that landscape, and may have the same cells.
Asking only from 31 cells up would pass the test, and leave the bug. Asking always is one condition less, `counts_cells` in `looks_like_degrees`, and takes the areas from every simulated landscape of up to 90 rows.

**Tests.** `test_k118_*`.

**Cost.** A simulated landscape of up to 90 rows needs `--map-units`, which R's `lsm_` functions give.
