# A15: `focal --stride` was refused on a very large map

Found by an outside reviewer of 0.2.0.

**How it showed.** On over 550 billion cells, an output of 1,000 x 1,000 cells was said to have too many blocks.

**Cause.** The check of a raster's size was given the job's window, and not the coarser layout of the output.

**Fix.** `focal` checks its own layout (`check_focal_size`).

**Tests.** `test_a15_*`.

**Cost.** None.

**Second reader.** On 4 trillion cells, a stride of 500 gave the values that a small window gives. Strides of 1 and 2 were refused, with the true number of blocks.
