# The labelled map

A patch's name and area are known only where it closes, which is long after its first tiles were labelled.
A second pass goes down the merge tree, and tells each tile the labels of the patches on its rim.
Workers compress the blocks of one GeoTIFF, and a download only joins them. It costs about 10 ns a cell.

All timings are from a shared 32-core Xeon VM at a load of 100 to 200, so they are processor seconds
unless said otherwise. The maps are synthetic.

## The problem

A census forgets each tile as soon as it is merged, and a patch's name and area are known only where
it closes, which for a sea is the root. To write them into cells, they must come back down. The census
itself had to stay as it was, and no process could be given the whole map's border labels.

## What a tile needs to be told

Only one number for each patch on its rim. A summary numbers its open patches in the order in which
its rims meet them, however it was put together, so a plain list in that order is enough. The merge
already worked out which piece went into which patch, and threw that away; it now returns it.

The plain census before and after that change, on 600 M cells and one thread, run alternately (medians):

| Job | Runs | Before | After |
|---|--:|--:|--:|
| From the graphs | 60 | 0.0663 s | 0.0662 s |
| From cells, `--tile 1024` | 9 | 1.152 s | 1.149 s |
| A quarter of it, `--tile 32`, so many merges | 9 | 0.933 s | 0.932 s |

## Keep the summaries, or make them again

Keeping every tile's summary takes memory in step with the area. The other way is for a region to
survey its parts again, which costs one census for each level. With four threads, one run each:

| Parts at a time | 600 M cells, GeoTIFF | 3 G cells, imported | 400 M cells of percolation |
|---|--:|--:|--:|
| 4 | 11.6 s, 156 MB | 34.4 s, 222 MB | 35.8 s, 255 MB |
| **256** | 8.6 s, 183 MB | 28.8 s, 254 MB | 24.1 s, 251 MB |
| All the tiles | 7.5 s, 151 MB | 27.9 s, 246 MB | 21.2 s, 250 MB |

I expected keeping everything to show in memory. At these sizes it does not: the threads' own buffers
hide it. I chose 256 all the same, because it costs 3 to 15% and its memory has a bound at any size.
That gain is reasoned, and was not measured on a map large enough to show it.

On the cluster a lead cannot survey again without a whole further round of tasks, so it stores its
parts' summaries on the way up. The labels go down through the store too, under the name of the
rectangle. In a task they would have changed every message and put megabytes into the queues for a
hostile map. In the store, an object's name decides its bytes, so a retry or a zombie can only write
them again. Leads gained one hook, `prepare`, and the driver another, `next_pass`.

## What holds an id

The 120 G-cell map has ids up to 1.2 x 10^11.

- Consecutive ids would fit in 32 bits more often, but need a ranking of all patches, and would change
  with the window.
- GDAL has had 64-bit integers only since 3.5, and many tools on top of it have none.
- Two bands, row and column, cannot be joined on or coloured by.
- Float64 is exact to 9 x 10^15, and everything reads it.

I feared that it would double the file. It adds 5%. A square of 8,192 cells of ids, written by GDAL in
tiles of 512 (the time includes 0.4 s or 0.8 s that writing it uncompressed takes):

| | UInt32 | Float64 |
|---|--:|--:|
| **zstd, level 1** | 12.3 MB, 0.59 s | 12.9 MB, 0.89 s |
| zstd, level 3 | 12.3 MB, 0.54 s | 13.0 MB, 0.82 s |
| Deflate, level 1 | 14.1 MB, 0.70 s | 16.8 MB, 1.31 s |
| Deflate, level 6 | 11.1 MB, 2.31 s | 12.8 MB, 3.19 s |
| LZW | 26.4 MB, 2.12 s | 48.2 MB, 4.19 s |

Workers link zstd already. It is 44% of the time of painting; labeling again is 27%.

## One file, or a VRT over many

A VRT would be thousands of files to download, with no one moment at which it is whole. TIFF tiles are
compressed one by one and may lie in any order, so workers make the tiles and a download joins them
without decompressing. The price was that the file was not a COG, whose directory must come first ([it now is](cloud-optimised.md)), and
that the tiles' grid starts at the window's corner. So a labelled job's tasks are cut from that corner
too, and with a window they miss the pools' caches and many of the graphs.

An overview's tile would normally need cells from several workers. Each TIFF directory may have its
own tile size, so the overviews have tiles of 64 and 16 cells, each made from one block. Sixteen is the
least that TIFF allows, which is why they stop at 1:32.

The CRS is copied from a one-cell file that GDAL writes in memory. My guess that this covers every CRS
was wrong: for Equal Earth, GDAL 3.6 writes a side file instead, even when asked for ESRI's form. Such
a CRS now goes into the citation key as WKT, which GDAL reads back.

## On a cluster

Sixteen workers, a folder as the store, one run each:

| | Continent, 3 G cells | Ocean with islands, 120 G cells |
|---|--:|--:|
| Patches | 13.4 M | 2.7 M |
| Wait, and processor time | 3.7 s, 29 s | 45 s, 481 s |
| Tasks, both passes | 78 | 4,040 |
| Summaries stored; rims stored; the largest rim | 0.64 MB; 0.41 MB; 22 kB | 0.55 MB; 0.48 MB; 1.1 kB |
| The file, and its download | 381 MB, 1.0 s | 439 MB, 1.1 s |
| Peak memory of any worker | 98 MB | 99 MB |
| Peak memory of a control node, with the download | 207 MB | 255 MB |

The continent's 3 G cells equalled those of `run`, and on 600 M cells `run` equalled `verify`. The
ocean was only sampled: each of 1,000 ids from its overview lay on the cell that it names.

## In QGIS

`tools/open_in_qgis.py` gave eight maps to Debian's QGIS 3.22.16, without a display. Six came from `run`: Augusta
in Albers and in Equal Earth, São Tomé in degrees, Rhode Island, a synthetic map with overviews, and a window of a
global mosaic with Float64 ids of 4 x 10¹². Two came from a cluster. In each, no-data was 0, some 2,000 sampled points
lay on their own ids, and QGIS's count of each id joined to the patch with that many cells, for up to 274,607
patches. Two had their regions' GeoPackage on top. I looked at six of the pictures: the layers lie on each other,
and no-data is clear.

The program needed no change. My check did: it asked for equal CRSs, and a GeoPackage keeps one that has no code as
WKT 1, which drops the name of its conversion. QGIS then calls it another CRS, with the same parameters. Nobody has
clicked through the desktop program, or tried a later version.

## Not done

A 120 G-cell map of fragmented land was not painted; by the continent's figures it would take 1,200
core-seconds and 16 GB.
