# The seventeenth check of the promises

A tester who wrote none of the code tried stored tables, histories and the push dispatcher as a client, with the program of a26d9c67.
Some runs used a build of ten minutes earlier, which had all three and the cache of ranges. They are marked "earlier".
Each cluster had three control nodes and three workers, as processes on four cores of a machine whose load was about 100. Each run ran once.

**No table or history gave a wrong number, and nothing was lost. Histories broke promise 32, and one kind of STAC file gave a wrong number.**

## What broke

**A history fails a query while the store is away, though the workers have its cells.** We imported one series twice into a bucket, indexed one copy, and waited until both were 100% warm.
The bucket then answered 503 to everything, and we asked for a window that nobody had asked for before.

| Series | Question | The bucket answers 503 | The bucket is silent |
|---|---|---|---|
| Without indexes | A new window | 200, in under 0.1 s | The same |
| With a history | A new window | **503, after 20 s** | The same |
| With tables | The whole map, under another connectivity | 200 from the cells, in 0.2 s | 200 from the cells, in 10.3 s if it is the first to meet the silence |

`PlaceHistory::give_up` passes an outage on, where the reader of tables falls back to the cells. The cluster indexes large series by itself, so this is what users would get by default.
It had not been mended when this check ended.

**STAC items whose assets have different names were counted as one map.** Two items of one date had no `proj:` fields. One had only the asset `cover`, and the other only `quality`.
`run` and `import` joined them without a warning, where 0.4.0 refused the file. da9d1e6b mends that. We read its test, but did not run it.

## Answers against the cells

Each map was imported twice, and only one copy was indexed. The other gave the expected result, with `--no-reuse`. We compared all of each layer but its name and `run`, to the bit.

There were eight series of four years, of 19 to 72 million cells a year, all mirrored from real land (ESA WorldCover and NLCD). Years differed by a few specks, by new no-data and a new class, or by a whole pack.

- **Usual:** Ecuador in Web Mercator; São Tomé in degrees, over two squares; a map round the Earth; Rhode Island in 16 classes, with a declared legend.
- **Odd:** oblong cells with codes from -5 to 30,000; degrees with south up, across the antimeridian; years made by `--loss-year`; years made by `--from`.

A question drew a place, a legend, a connectivity, metrics and up to two more options, and was asked for random years in random order.

- **Places:** the whole map, regions of a declared set, the same outlines sent inline, windows, polygons, discs and grids. The set had two names for one outline, a hole, and a region at both ends of the map.
- **Legends:** reclasses with ranges, `*`, no-data and background, and groups.
- **Options:** edits, barriers, masks, burns, `--mmu` with each fill, `--gap`, `--edge-depth`, `--count-boundary`, `--contrast`, `--map-units`, `--convention`, `--legend` and `mesh_cbc`.

The routes are those of `--explain`. They count queries, and one query can have several.

| Program | Series | Questions | Layers compared | Tables (for `mesh_cbc`) | History | Remembered | Cells | Jobs | `verify` | Wrong |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| a26d9c67 | Usual | 631 | 3,338 | 307 (73) | 479 | 334 | 266 | 99 | 90 | 0 |
| Earlier | Usual | 700 | 3,618 | 334 (54) | 556 | 386 | 281 | 103 | 67 | 0 |
| Earlier | Odd | 348 | 1,789 | 204 (47) | 253 | 209 | 106 | 55 | 36 | 0 |

A first run of 60 questions, on a build without stored whole sizes, agreed too.
Four results of `verify` on the 16-bit file lacked a warning about absent classes that the imported map gave. Their numbers agreed.

## Under faults

Four clients sent queries and jobs through the command line. One of them also used a token for two of the four years. Three kinds of fault ran at once:

- Workers and control nodes were killed or paused, one or two at a time, and workers lost their disks.
- Years were replaced by other cells, or deleted.
- All objects of an index, usually but for its head, had bits flipped, were cut or removed, or were swapped with another index's or with each other.

We recorded when each call was sent and answered. Afterwards each layer had to name a version that its map had within that time, and to equal the unindexed copy of that version's cells.

| Program | Store | Series | Seconds | Faults of nodes, years, indexes | Calls | Layers | By tables, history | Longest wait | Wrong or stale |
|---|---|---|--:|---|--:|--:|---|--:|--:|
| Earlier | Bucket | Usual | 60 | 8, 5, 12 | 604 | 1,798 | 159, 223 | 4.3 s | 0 |
| a26d9c67 | Bucket | Usual | 90 | 15, 8, 17 | 1,088 | 3,013 | 203, 373 | 5.7 s | 0 |
| a26d9c67 | Folder | Odd | 100 | 14, 9, 19 | 1,329 | 3,378 | 266, 384 | 4.4 s | 0 |

The bucket was the harness's own, in memory. The only refusals were for a year that was deleted at the time, or for input that the unindexed copy refused too.
Eight jobs failed, each for a legend that truly did not fit its map. The narrow token never saw another year. After each run, `index` brought every series back to its tables.
A declared set that was replaced by other outlines under the same names gave the new outlines' results.

These runs did not break promises 1 to 3, 11, 12, 16, 17, 21, 30, 31 or 34.

## The two refusals that became numbers

- **`--cell-size` without geotransforms** equals SciPy with a mask, a burn, years of loss and a window. A mask of another shape is refused. The warning about the mask still advises `--cell-size`, which was given.
  Without that option, such a mask is taken as cells of 1 metre, with a warning, as in 0.4.0.
- **STAC items without `proj:`** equal SciPy for halves, equal overlaps, gaps and a second page. Unlike overlaps, cell sizes, CRSs, grids, dates, collections and no-data values are refused, as is a missing file.

## The changed tests

We read the changes to existing tests from 950c563e to 179c4118. The manual's promises did not change, nor did the code of `tests/faults`, nor the simulator's seeds and limits.

- The queues' tests have successors, or tested what is gone. Three claims have none among the unit tests, and all are about speed:
  a spilled leaf is also run by its pool at once; an import's leaf goes to its keeper but its backup does not; each pass of a change is routed by its own maps.
- R310's test could for a while end early on a crowded machine and pass. It has its original loop again, and skips there.
- The test of S14 now reads the server's settings, since there is no queue left to delete.
- The judge of upgrades accepts the earlier release's own last digit of a float, within 4 units in the last place.
- Two tests of caches turn automatic indexing off.
- The new test of a busy driver was rewritten to end a race. It now proves that the killed root was run again. It cancels its two long jobs, so it no longer shows that they end.

## What we did not try

- Partitions, clocks, old or empty disks of control nodes, TLS, a real S3 server, upgrades, and any trial of `tests/promises/check.py`.
- More than three workers, maps of over 72 million cells in the comparisons, series of over four years, and maps stored with their axes swapped.
- Patch tables (and so `--min-area`), `--at`, zones, other analyses than the census, and `import --to --tables`.
- An index that is wrong but has sound checksums.

We read how tables and histories are chosen, keyed, listed and read, and saw no option that either ignores. We did not read the tables' folding or the histories' coding of blocks, so only the comparisons cover those.

Afterwards, [histories were made to fall back](../histories.md#while-the-store-is-away) to cached cells, and the script that showed the broken promise passed. The rest of this check was not repeated.
