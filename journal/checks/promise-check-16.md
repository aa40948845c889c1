# The sixteenth check of the promises

A tester who wrote none of the code ran the program of b910d483, unchanged. Each node was a process of its own, with TLS.
Four runs at a time shared 8 cores for 24 minutes, on a machine whose load was about 150. Each ran once, and none is left out.

**It saw no wrong answer and no loss.** Three runs objected, each because of the check itself. It found three needless refusals.

The promises are [those of the manual](../../docs/explanation/promises.md), and [the fixed list](../../tests/promises/README.md) with the brief's.
For the new features we added what their guides say: [burns and years of loss](../../docs/guide/edits.md#one-raster-edits-another) give the edited map's census,
[each published map](../../docs/guide/published.md) is imported whole or not at all, resampling equals GDAL's exact warp, and [unlike rules](../../docs/guide/classes.md#the-same-class-in-two-maps) are never paired.

## The harness

These are trials of `tests/promises/check.py`, with 6 workers.

| Seed | Store | Trial | Faults | Calls | Jobs | Broken |
|--:|---|---|--:|--:|--:|---|
| 16002 | Folder | `queries` | 11 | 5,038 | 270 | none |
| 16003 | Folder | `main`, with 5 control nodes and a take-over | 11 | 4,341 | 228 | none |
| 16005 | Folder | `upgrade` from 0.4.0, with a take-over | 1 | 2,710 | 184 | 3, [falsely](#the-three-objections) |
| 16007 | Folder | `remembered` | 12 | 11,839 | 76 | none |
| 16008 | Folder | `hard` | 7 | 14,682 | 1,758 | none |
| 16009 | Folder | `copy` | 4 | 1,667 | 191 | none |
| 16012 | Bucket | `queries` | 6 | 4,570 | 154 | none |
| 16013 | Bucket | `main`, with a take-over | 10 | 4,495 | 256 | none |
| 16014 | Bucket | `remembered` and `portal` | 16 | 6,943 | 106 | none |
| 16016 | Bucket | `uploads` | 3 | 2,668 | 222 | none |
| 16018 | Bucket | `copy` | 7 | 2,323 | 141 | none |

## The new features under faults

A script of our own, which is not kept, used the harness's nodes: 3 control nodes, 4 workers, and 12 years of 4,300 by 96 cells.

- Queries and jobs had burns, years of loss, masks, edits, regions and up to 12 maps. Meanwhile a year and two of the burnt maps were replaced and deleted.
- NumPy made each edited map, and `verify` counted it. An answer had to equal that, to the bit, for versions that had the names during the call. SciPy checked the counts of the plain cases.
- Imports came from STAC, zips of bands, two UTM zones, years of loss, `--from` with either `--tile-nodata`, `--crs`, `--cell-size`, and like and unlike rules. Each map was judged, and read again at the end, as was each result.
- The bucket was slow or throttled under empty caches, and silent or down under warm ones. The folder was away. A NATS server was frozen, caches were damaged, and a worker was replaced by an empty one about every 2 s.
  Nodes were also killed, frozen, cut off and restarted.

| Seed | Store | Faults | Queries judged | Jobs judged | Refusals judged | Imports judged | Longest job | Objections |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 16022 | Bucket | 17 | 896 | 116 | 96 | 25 | 35 s | 0 |
| 16025 | Bucket | 13 | 788 | 99 | 176 | 15 | 11 s | 0 |
| 16024 | Folder | 14 | 456 | 129 | 126 | 19 | 13 s | 0 |
| 16023 | Folder, after an upgrade by SIGKILL | 6 | 222 | 71 | 25 | 9 | 9 s | 0 |
| 16026 | Folder, after an upgrade by SIGTERM | 3 | 239 | 83 | 13 | 13 | 6 s | 0 |

Before each upgrade, 0.4.0 acknowledged 24 jobs while its workers were frozen, and a year and a mask were then deleted. All 48 ended with the right result.
Those two runs allowed a relative difference of 1e-14, for the last digits of 0.4.0. In each of the five, the judge caught one answer that we spoiled.

**Promise 32.** All 198 warm queries were answered while the store was away, within 0.8 s. Of those, 144 were on a bucket, and half of these had `no_reuse`.
The 54 on a folder were remembered answers, since no worker caches a folder's cells.

## Random combinations

Each combination went seven ways, without faults: `run` and `verify` on files, `run` on imports, a first query, a repeated one, one with `no_reuse`, and a job.
The kinds were the census, change, morphology and density. A first query was new to the cluster, but the workers' caches were not emptied.

| Seeds | Cells | Combinations | Refused by all ways | Answers equal to the reference | Imports judged |
|---|---|--:|--:|--:|--:|
| 16032, 16033 | 4,300 by 96 | 91 | 3 | 616 of 616 | 152 |
| 16034, 16036 | 4,300 by 4,200 | 16 | 1 | 105 of 105 | 0 |

About 60 single commands, in which two new features met, gave NumPy's counts or a refusal. A few of them had no expected counts, and were only read.

## The three objections

- **16005, promise 3.** One job that 0.4.0 had finished before the upgrade differs from today's `verify` in the last digit of `para_sd` and `para_cv`. It equals the `verify` of 0.4.0 to the bit,
  and the changelog tells of [that digit](../bugs/metrics/last-digit-and-boost.md). The judge's `_of_bits` asks the earlier program only if a result lacks `background_cells`, which 0.4.0 has. The judge is not yet mended.
- **16034 and 16036, a client that still waited after 70 s.** In 16036 one `verify` took 178 s, and no `run` over 3 s. 16034 did not time its commands, but every call to its cluster was answered within a second.
  Combinations that had not ended are not counted.

## Needless refusals

None has a test yet.

| Input | Message |
|---|---|
| `--cell-size` with `--mask`, `--burn` or `--loss-year`, if neither file has a geotransform | The raster "does not overlap the map". A mask works there with `--map-units`, or if both are imported with `--cell-size`. |
| A STAC collection of items that has one date and no `proj:` fields | It "cannot be opened as a raster". One such item is imported, and so are two dates. |
| A collection of two dates with `--loss-year` | The same. A refusal is right, but this one names another cause. |

## Verdicts

"Held" means that these runs did not break the row, and not that they tried each of its clauses.

| Verdict | Rows |
|---|---|
| Held | B1 to B5, B9, U1 to U3; 1 to 17, 19, 20, 22, 26 to 28, 30 to 32, 34; the new features' promises above |
| Held, in the part that was tried | 14 (outages, but no flood), 21 (caches, but no stored tables or histories), 29 (from 0.4.0) |
| Not reached | B6 to B8; 18, 23 to 25 and 33; every other row of the fixed list that `check.py` does not judge |

We also did not run the faults `control-loses-store` and `keys-run-out` by themselves, a real S3 server, more than 6 workers, a long rest, moved clocks, full disks, the trials `restore`, `requests`, `blind` and `put-back`, the page, R or QGIS.
Burns met neither a purge nor a restore, nor tables of patches. `--like` ran only on one machine. The known issues were not tried again, and no commit after b910d483 was run.
