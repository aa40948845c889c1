# S502: any legend settled the conflicting names of tiles

Found by reading the code after the fix of W415, which mended this for two dates.

**How it showed.** Two tiles have forest and town exchanged, and are refused. With a legend that names only class 9, they were counted as one map.

**Cause.** The readers of folders and VRTs were told only that there is a legend, and not which codes it names.

**Fix.** Tiles and dates have one rule, `names_settled_by`: a product's legend settles every code, and any other those that it names. If a name has moved between tiles, both its codes must be named.

**Test.** `tests/regressions/classes/test_legend_of_tiles.py`.

**Cost.** Tiles that spell a name differently are refused until the legend names that code. The names in a VRT's tiles are now read even with a legend.
