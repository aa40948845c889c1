# I505: a VRT counted a class that only a later tile on a server calls "No data"

Found while [I501](../classes/i501-names-beneath-a-vrt.md) was mended.

**How it showed.** Of two tiles on a server, only the second calls 3 "No data". Their VRT counted 3. With that tile first, it asked.
A local tile was missed too if its names are inside the file, and no tile before it has any.

**Cause.** Names were gathered only before the first cell was read. Opening every tile for them would make a small window wait for thousands of requests, and fail with a tile that it does not need.

**Fix.** The tiles that are read were already compared by their names. After the last read, those that mean no-data go to the question about fill, which is asked again then in any case (`LateNames`).
A VRT whose own names conflict with its tiles' still overrules them.

**Test.** `tests/regressions/sources/test_names_of_remote_tiles.py`.

**Cost.** The question comes at the end of the job. A result still lacks the other names of such tiles.
