# I505: a VRT lacks the names that only a later tile on a server has

Found while [I501](bug-i501-names-beneath-a-vrt.md) was mended. It is what is left of that bug, and is open.

**How it shows.** Of two tiles on a server, only the second calls 3 "No data". Their VRT counts 3. With that tile first, it asks.
A local tile is missed too if its names are inside the file, and no tile before it has any.

**Why it stays.** The names are needed before the first cell is read. Opening every tile for them would make a small window wait for thousands of requests, and fail with a tile that it does not need.
Judging the names of the tiles that were read, at the end, would avoid both. That was not tried: each layer between the reader and the question about fill would have to pass them on.

**Test.** `test_i505_*`, which is expected to fail.
