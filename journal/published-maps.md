# Maps as they are published

Version 0.4.0 refused small copies of four published forms: STAC in several UTM zones, two rasters that together are a year's forest, zips of tiles with a band for
each year, and tiles that overlap on a server without ranges. A VRT mended two, but then one client read and uploaded everything.

The figures are processor seconds of `import --to`, with its index, on a machine with far more work than cores. Trust their ratios.

## A list of tiles is a folder with fewer files

The client reads a catalogue, a text file or a pattern, and sends the deepest common folder with the names below it. So the workers need no parser of STAC, the
allowed prefixes judge every name before a job exists, and the survey, the sandbox and the versions work as for a folder.
Having the workers follow links was dropped: each link would be a new place to allow, in the middle of a job.

A plain collection of items of one date still goes through GDAL's driver in `run`, since that reads formats other than GeoTIFF.

## Resampling

| Option | Why not |
|---|---|
| A warped VRT for each zone | It cost 13 censuses, and a sandbox opens no VRT. |
| PROJ for every cell | It takes some hundreds of nanoseconds a point, where a whole import takes 12 a cell. |
| The cubic panels of a mask | They refuse a map with a pole or a tear in it, and move a centre within a millionth of a cell of a side. |
| A cache of the source's chunks | Tiles do not start on a chunk, so its chunks would straddle the files' blocks. Not built. |

Instead PROJ moves a node every 32 cells, and the second differences of the nodes bound the error of interpolating between them. A centre within that error of a
side goes through PROJ. A tear or a pole makes the bound huge, so those need no rule of their own. The tests compare with GDAL's exact warp on both sides of that limit.

| 151 million cells of WorldCover's land, from UTM to degrees | Three runs in turn | Bytes read, over the file's size |
|---|---|--:|
| A plain import | 1.75, 1.66, 1.81 | 1.09 |
| A resampling one | 2.60, 2.94, 2.26 | 1.31 |

Both counts of bytes include the program's libraries and PROJ's database. Each pack reads the box beneath it once, so blocks on its rim are read twice.

## Several maps from one command

A job that makes several maps would need versions, folders and tombstones that are not its own id, which means changing the collector. That was not worth a risk to stored maps.
So each map is an ordinary job. For years of loss, the cover and the loss become passing maps, and each year burns one into the other. The source is then read once.

The goal was 26 years for 5 times the cost of one, and it is missed. On 50 million noisy cells in strips, one year took 1.1 s. Each further year took 0.6 s, and about
5 s where it also got its index, so all 26 took 67 s. The guess that reading dominates was wrong: loss touches every pack, so each year is decoded, encoded and indexed
again. Only encoding the blocks that changed would help.

Bands are still read once for each map. Reading them once needs a writer that fills several maps from one decoded block, and on a cluster the job above.

## Sparse alerts

A tile's no-data used to erase the old map. Asking only about a tile that is mostly no-data was dropped, since one round alert in its box would still erase its corners.
Asking about any tile with no-data would stop every coastal one. So the import asks exactly when data would be erased. Only the workers see the old cells, so an upload
marks such no-data with a code of its own.
