# C607: a tile's "No data" was counted if another tile had another name for it

**Found by** the independent test of the fix of [I501](../classes/i501-names-beneath-a-vrt.md).

**How it shows.** A tile that calls 4 "No data" is asked about. Beside a tile that calls 4 "Unclassified", their VRT and their folder count it.
If the other tile calls it "Wetland", the whole mosaic is refused. But a window of the VRT that needs only the first tile counts it.

**Cause.** A vague name is no conflict, and `add_legend_of_tile` then chooses by the alphabet. In the second case `MemberNames` drops the name as doubtful, and only the tiles that are read are compared.

**Fix.** A name for no-data wins over a vague one. The window is mended by [I505](i505-names-of-remote-tiles.md), which asks about the names in the tiles that were read.
A VRT's own name for the code still overrules its tiles.

**Cost.** None.

**Test.** `test_c607_` in `tests/regressions/mosaics/test_no_data_named_in_one_tile.py`.
