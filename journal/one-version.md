# One version, or an error

An outage of 0.3 s left holes in a third of our imports, and a file that was replaced meanwhile gave a mixture of two maps.
Now every file that GDAL touches comes through one file system of ours, which pins its version, waits out outages and reports its errors.
Reading one GeoTIFF is as fast as before. A map in thousands of small files takes up to a tenth of a second longer.

The commits are "raster: close every reader under which GDAL raised an error, so that an outage leaves no hole" and
"raster: read every file of a source at one pinned version, through one file system".

## The problem

A review reproduced three kinds of wrong answer, each reported as a success.

- **Errors became values.** libtiff remembers a block's offset that it could not read as 0, which means "left out of a sparse file".
  We noticed the error, but kept the dataset. In 9 imports of 30, up to 12% of the cells became no-data.
- **Names were taken for versions.** Each thread and each worker opened the file again by its name.
- **Unread was taken for absent.** With its no-data value in an `.aux.xml`, a map had 666,891 cells from `run`, and 1,000,000 if that
  file's server answered 503.

They have one cause. GDAL is made to show as much of a map as it can, and a census must have all of it or nothing.

## The options

| | Why not |
|---|---|
| Catch every error that GDAL raises, and close the dataset | This was the first fix, and it stays. But GDAL raises none for an unreadable `.aux.xml`, nor for a short read of an ENVI file. |
| Ask GDAL for a dataset's files, and compare their times at the end | The list lacks just those files that it failed to read. On a server, a file that is swapped and swapped back looks unchanged. |
| Open the map under a prefix that leads to a file system of ours | The members of a VRT with absolute paths get past it, and netCDF cannot be opened that way. It needs a list of drivers and a second mechanism for the others. |
| Copy the source first | A disk as large as the map, on every machine, and the copy needs the same care. |
| **Replace GDAL's handler for plain paths** | Chosen. |

We did not build the three in the middle. With the last, side files, members, archives and the chunks of a Zarr need no code
of their own, since we never have to know which files a source has. Its price is that everything GDAL writes passes through our
handler too, and that GDAL's documents do not mention the empty prefix. So the tests run on GDAL 3.6 and on the wheel's 3.10.

Smaller choices:

- **Retries are below GDAL,** so it never sees an error that passes, and has nothing wrong to cache. Trying a failed call again from above could turn an
  error into zeros. That is why an error inside netCDF's own library is final.
- **A local version is the size, the time of writing and the inode's time of change.** The first two are equal for tiles from one archive.
  The third also moves on `chmod`, which then fails a read for nothing. We prefer that to a mixture.
- **A worker waits for one second, and the job for the rest.** A worker that slept through an outage could do nothing else.
- **Every import by URL has a first pass,** as a folder of tiles always had. It stores the versions, which all workers then insist on.
- **Workers read `.aux.xml` but refuse `.msk`.** We can check XML for the names of other files. GDAL opens a mask with any driver.
- **`s3://` on a user's machine stays with GDAL's client,** which knows profiles, roles and regions. It does not show us each answer's ETag,
  so we send `If-Match`.
- **Four bands of bytes without a no-data value are refused.** The last may be a mask or a fourth year, and its values cannot always tell.

## What it costs

Milliseconds for `run` on 537 million cells, or on a planet of 2,651 small tiles. These are medians of four alternating runs
on an idle machine with 32 cores, with the slowest run in brackets.

| | Before, 2 threads | After | Before, 32 threads | After |
|---|--:|--:|--:|--:|
| Deflate, tiled | 628 (755) | 623 (682) | 185 (197) | 160 (184) |
| Uncompressed, blocks of 64 x 64 | 538 (558) | 553 (603) | 154 (171) | 163 (190) |
| Uncompressed strips | 522 (542) | 508 (551) | 234 (243) | 201 (222) |
| LZW strips | 840 (856) | 828 (852) | 251 (263) | 248 (278) |
| Int16 | 1,033 (1,058) | 1,050 (1,195) | 224 (235) | 243 (280) |
| Float32 | 1,684 (1,704) | 1,751 (1,896) | 316 (348) | 327 (344) |
| The tiles | 957 (1,036) | 987 (1,143) | 672 (723) | 748 (767) |
| A VRT of them | 745 (779) | 819 (1,058) | 677 (726) | 779 (845) |

All sixteen together took 4.7% longer. The clear loss is in the last two rows, at 30 to 40 µs for each file.

## Asking a server for the right ranges

An import from tiles in S3 read four times their bytes. Each miss fetched 128 KB, and a pack needs only a few small blocks from each of nine rows.
Now the reader of a GeoTIFF says which blocks it wants, and a miss fetches only those that lie next to each other (`src/raster/files/planned_reads.h`).
The plan sets the length of a request and nothing else, so every answer's version is compared as before. Opening a file fetches 16 KB in place of 128.

| Bytes fetched for each byte of the tiles, and requests | 54 tiles of the planet at a twentieth, in blocks of 512 | Six of them as COGs, in blocks of 1,024 |
|---|--:|--:|
| Before | 2.71 in 3,382 | 1.88 in 287 |
| With a plan | 1.94 in 4,246 | |
| And reading the blocks in the file's order | 1.22 in 3,190 | 1.47 in 361 |

We had assumed that blocks lie row by row. Our own writer stores them in squares of four, so each request was cut short or fetched twice.
What is left is mostly blocks that straddle two packs. These were counted by the tests' bucket on one machine, and the digests were the same.

From a real Ceph store of two cores, 16 cores imported 309 such tiles of 1.06 GB in 46 to 47 s, against 55 to 57 s before (three turns each). The store sent
about 1.5 GB in place of 3.1. Its processors still set the pace, now by the number of requests.

## What the fault tests found

`tests/faults/test_sources.py` strikes at a chosen read or request. All of its first 19 cases failed on the program as it was after the first fix.

- GDAL returns a netCDF dataset after raising an error over its coordinates. One EIO, at 2 of the first 150 reads, cost the map its areas. We had
  checked for errors at opening only for GeoTIFFs.
- The test first asked netCDF to survive a passing EIO, like every other format. It gives an error, and [the limits](../docs/reference/limits.md) say so.

And from reading GDAL's source: if the second page of a bucket's listing fails, the listing just ends. So we list twice, in pages
of different lengths.

Our wrong guesses: that GDAL opens files only on the thread that called it (for netCDF on a server it starts another, and hung when
that found no file), that it names the kind of every S3 error (Ceph's have no message, so a missing side file looked like an
outage for a minute), and that a header given to GDAL 3.6 may end in a line break.
