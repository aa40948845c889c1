# An edge depth in metres is a distance

**Problem.** A depth in metres was rounded to steps between cells. They form a diamond, which reaches 71% as far along a diagonal.
**Choice.** A circle on the ground, eroded on the same planes of bits in a time that follows its radius.
**Result.** Augusta's forest has 820.8 ha of core at 300 m, as a distance transform gives, where the diamond left 1,238.4.

| Option | Outcome |
|---|---|
| A distance transform of each tile | Not built. It handles a number for each cell, where [the bits](cores-by-bits.md) handle 64 cells in a word, and it needs cells of one size. |
| Alternate diamonds and squares | Not built. That is an octagon, and up to 8% off. |
| One pass along the rows for each row of the circle | Not built. The time would follow the area. |
| The same, from the widest row down | Chosen. Shrinking a run commutes with AND, so all rows share one series of shifts. |

Where cells differ by row, so does the circle. Geodesics for each row and each row of its circle would have cost more than the labeling. The circle uses the
whole numbers of `Ground` instead, so no tile can round differently. Rows with the same circle are eroded together, up to 32 at a time.

The circle always holds the four neighbours. Otherwise the cores of two classes could touch, and they are labelled as one map of bits.

A focal window with a radius in metres had the same fault on oblong cells, and now takes the same circle. The edge width of the morphology is
defined in cells, so one in metres is refused where cells are over a tenth from equal squares.

## Cost

Processor seconds of `run --threads 1` on a synthetic GeoTIFF of 6000 x 6000 cells of 10 m, as the median and the range of five turns each, on a busy machine:

| Depth | Diamond, in 0.3.0 | Circle |
|---|---|---|
| None | 0.136 (0.131 to 0.161) | 0.139 (0.129 to 0.149) |
| 100 m | 0.198 (0.183 to 0.227) | 0.215 (0.194 to 0.243) |
| 1000 m | 0.239 (0.230 to 0.243) | 0.259 (0.239 to 0.298) |
