# K118: cells of one degree from 0, 0 are taken as metres

Found by the independent check of what the documents admit. It is open.

**How it shows.** A map without a CRS, of 60 x 60 cells of one unit with a corner at 0, 0, has 0.36 ha. If those are degrees, it has 3.7 billion.

**Why it stays.** The simulated landscape that comes with landscapemetrics has the same georeference, with 30 cells for 60. It is in metres, and must keep its result without an option.
Nothing in the two files tells them apart but the number of cells. A map that is 360 cells wide, or has its corner anywhere else, already gets no sizes.

**Tests.** `test_k118_*`, which is expected to fail.
