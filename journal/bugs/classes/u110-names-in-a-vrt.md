# U110: a VRT joined tiles that name a code differently

Found while the same was mended for folders of tiles.

**How it showed.** 12 was `Crop` in one tile and `Town` in the next, and their VRT had one class 12. Tiles with different scales were joined too, in a folder as well.

**Cause.** Only the VRT's own legend and scale were read.

**Fix.** Each tile is compared with those before it when it is first opened, in lists and beneath computed VRTs. A tile whose values the VRT changes is exempt. In a folder, the scale is part of a tile's type.

**What else was tried.** Nothing. Opening all tiles first would make a small window of a large mosaic take minutes, so tiles that a job does not read are not compared.

**Tests.** `test_u110_*`, and tests/cli/test_meaning_of_tiles.py.

**Cost.** The legend of each tile is read once. That was not timed.
