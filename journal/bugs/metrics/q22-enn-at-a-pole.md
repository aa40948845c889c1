# Q22: `enn` seemed to hang on a map that touches a pole

Found by a tester of the fixes to distances.

**How it showed.** On 3,000 x 3,000 cells of noise, `enn` took 140 core-seconds at the pole, and 8 at 40° N. The numbers were right.

**Cause.** A sweep first compares each run with all others within five rows' distance. Near a pole that distance spans the whole width of a tile.

**Fix.** The sweep looks no further than 40 columns, and leaves the rest to the tree. That map takes 14 core-seconds, and gives the same numbers.

**Tests.** `test_q22_*`.

**Cost.** None where a cell is under eight times as high as wide.

**Second reader.** Tried sparse and dense maps at both poles, with two sizes of tile. The size changed no number.
