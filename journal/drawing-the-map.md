# Drawing 120 billion cells in a browser

The web page must draw a map of 120 billion cells, which no single request can read.
An import stores small views of the map, in which each pixel is the commonest class. That costs the import about 4%.
The server sends classes and the browser colours them, so regrouping classes needs no new request.

All figures are from a 32-core Xeon VM that was shared and heavily overloaded (load average 100 to 220),
so thread CPU times are sound and wall times are pessimistic.

## The problem

The whole continent on one screen is 7,252 packs and 8.7 GB of compressed cells. No request can read
that, so an import must leave something smaller behind. It had to cost less than a quarter of the
import, and looking at a map must not slow a job.

## What to store

A usual pyramid needs cells from several packs for each coarse tile, but a worker imports its packs
alone. So each pack writes its own **view**, an eighth of its side, and sends a 64 x 64 **stamp** up the
tree with its answer. The root writes all stamps as one object. Finer levels come from the cells, at
most four blocks for a picture. I did not build the alternative, in which the root writes the coarse
tiles: by count that is about 180 more durable writes at the end of each import, from one node.

For 400,000 x 300,000 cells of `continent`, the views took 295 MB and the overview 5.6 MB, beside 20.4 GB
of cells and graphs. (That import still used the cascade below.)

## Which class a pixel gets

For one pack of 4096 x 4096 cells, to an eighth of its side:

| | Ecuador: time | pixels that are the mode | `typical`: time | pixels that are the mode |
|---|--:|--:|--:|--:|
| The cell at the centre | | 89.7% | | 91.7% |
| Commonest of four, three times over | 3.1 ms | 90.0% | 3.5 ms | 89.9% |
| Count all 64 cells | 45 ms | 100% | 45 ms | 100% |
| Try the centre, count only if it holds under half | 11.7 ms | 100% | 10.2 ms | 100% |

I first shipped the cascade, because it vectorises and I took it for nearly the mode. Measured, it is no
better than taking one cell. Counting everything would have added a fifth to an import's 230 ms for a
pack. But the first row shows that the centre is a good guess, and checking a guess vectorises too.
Above the third level a pixel is the mode of pixels, not of cells.

Importing 30,000 x 20,000 cells on four threads, alternately without and with overviews, took 6.98, 6.62,
6.68 and 6.55 s of CPU against 6.98, 7.00, 7.08 and 6.87: about 4% more. Wall times (2.5 to 3.9 s against
2.5 to 3.1) were too noisy to tell apart.

## What to send

Classes, one byte a pixel and deflated, and not coloured PNGs. The page paints them, so regrouping classes
or picking one out redraws from the browser's cache. The map stays on its own grid: nothing is resampled
twice, and a dragged window is exactly the cells that it covers.

`bench/pictures.py` on the 120 G map, 40 pictures at each level, from a folder store in the page cache:

| Level | From | Median | Worst | Size |
|---|---|--:|--:|--:|
| 0 to 2 | cells | 7 to 12 ms | 55 ms | 27 to 36 KB |
| 3 and 4 | 1 and 4 views | 6 and 9 ms | 18 ms | 45 to 53 KB |
| 5 | 16 views | 23 ms | 162 ms | 51 KB |
| 6 to 10 | the overview | 4 to 6 ms | 417 ms, the first | 19 to 56 KB |

Not measured on S3, where level 5 makes sixteen requests one after another.

## Keeping out of the jobs' way

Pictures have four threads of their own, at the lowest priority. The harder part was the token: any other
request waits for a fresh poll of the ledger, so a panning browser would keep the polls running back to
back. I first let pictures trust the last poll, and the table above is from that version. It broke the
promise that a revoked token works on no node. Now pictures gather for 20 ms and share one poll, which
keeps the promise at 50 polls a second at most, and brings a picture's median to 27 to 39 ms.

The median wait of a small census, in three rounds of 100, while twelve connections fetched pictures of
a 2.7 G-cell map as fast as they could:

| Pictures from | Median wait | Pictures a second |
|---|---|---|
| no node | 18.9, 15.6, 12.9 ms | |
| another control node | 18.7, 17.6, 19.9 ms | 174, 262, 190 |
| the job's own node | 28.1, 20.2, 33.3 ms | 242, 309, 152 |

So it is not free: the node's own share is 3 to 13 ms, at a rate far above what people pan at. It was 0 to
12 ms when pictures trusted the last poll, so the polls are not the cause, and I have not found what is.
My first run lacked the middle row, and could not tell the node's share from that of the panners.

A job's parts cost some 2 KB in a beat, ten times a second. The page's own jobs need none of that, as the
node that accepts a job drives it. So beats carry parts only for jobs older than a second, two at most.

## What only looking found

The first screenshots had no map at all (a tile source without a loader stays "loading"), and a scale bar
ten times too long (the cell size was applied twice). Later, with every test passing, the wheel did not
zoom: OpenLayers ignores it on a focusable map that lacks the focus. Observable Plot writes an inline
style sheet, which the security policy forbids; we remove it and keep its few rules in ours.
