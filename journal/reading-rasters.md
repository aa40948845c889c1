# Reading rasters: where GDAL is trusted, and where it is not

One flipped bit in a GeoTIFF gave a wrong census, with no error, in 180 of 300 trials through GDAL.
We now inflate such blocks ourselves and check their checksums, which refused all 300 at no cost in time.
We also read a mosaic's files directly, which is ten times as fast as through its VRT.

All timings are from a shared 32-core Xeon VM, with Debian 12's GDAL 3.6.2. Unless marked, each is
one run that reads every chunk of a synthetic map of 60,000 x 50,000 cells and labels nothing. That
map compressed to 65 MB, so it decodes faster than real land (Ecuador: 20 M cells in 17 ms).

## A flipped bit read as plausible cells

A deflated block ends in a checksum, so we took damage to be GDAL's to find, and a unit test that
flipped one bit agreed. An end-to-end test that overwrote other bytes got exit status 0. We then
flipped one random bit in the Augusta GeoTIFF, 300 times:

| Reader | Refused | Right answer | **Wrong answer, no error** |
|---|---|---|---|
| `GDALReadBlock` | 119 | 1 | **180** |
| inflating the block ourselves | 300 | 0 | 0 |

libtiff accepts a stream that would run past the end of its block, and such a stream never reaches
its checksum. Inflating everything twice would have doubled the cost of reading, so we take the raw
block from libtiff, inflate it with room to spare, and use those bytes (`raster/deflate.h`). That
costs nothing: Ecuador took 17 ms before and after. Only blocks that need more decoding (a predictor,
several bands, odd bit depths, the other byte order) are inflated twice.

Still unchecked: a tall file in one strip, blocks over 16 MB, the parts of a VRT that GDAL puts
together, and compressions that carry no checksum, such as LZW.

## Layouts

| Layout | 1 thread | 32 threads | Peak memory, 32 threads |
|---|---|---|---|
| tiles of 512 | 0.85 s | 0.04 s | 91 MB |
| strips of one row, read as bands of 8 MB | 1.16 s | 0.05 s | 331 MB |
| 16-bit tiles, recoded to bytes (zstd) | 4.19 s | 0.17 s | 205 MB |
| a single strip, 30,000 x 30,000, spooled | 1.69 s | 1.50 s | 343 MB |
| VRT of 8 tiled files, through GDAL | 13.84 s | 1.02 s | 1,150 MB |
| the same, straight from its pieces | 1.39 s | 0.11 s | 221 MB |
| VRT over the strips, through GDAL | 15.09 s | 1.07 s | 1,516 MB |
| the same, straight from its piece | 1.18 s | 0.11 s | 338 MB |

**Mosaics.** We guessed that a VRT would cost a copy, and it cost 16 times the file beneath it:
`gdalbuildvrt` writes a `ComplexSource` for any piece with a no-data value, and GDAL takes those
through floats. Where a chunk's pieces are merely placed, we now read them directly, and anything
else (overlaps, scaling, resampling) still goes through GDAL, in slabs of a million cells, which
brought the worst case to 633 MB. We did not try rewriting the sources through GDAL's metadata
interface, for fear that it would save the user's VRT on closing.

**One strip, or a PNG,** can only be decoded from the top, and threads ask in any order. One handle
for each thread would decode the file many times over. It is decoded once into a compressed
temporary file instead, so it gains little from threads, but it does not get slower with them.

## Starting is most of a small job

Loading GDAL takes 41 ms, so it is loaded with `dlopen`, and only by commands that open a raster.
`bench/one_core.py`, 4-way, whole process against label + bincount from memory, median of 5 (best):

| Ecuador | scikit-image | patchcensus, from the GeoTIFF | Speed-up |
|---|---|---|---|
| once, 20 M cells | 0.326 s (0.316) | 0.129 s (0.126) | **2.5** |
| repeated 3 x 3, 181 M cells | 3.57 s (2.81) | 0.69 s (0.49) | 5.2 |

The first target, of 4 times ([later 7](kernel.md#from-a-geotiff-against-scikit-image)), is met for each further cell and **missed on the single file**. Of its 129 ms,
11 are our own start, 41 loading GDAL, 17 opening (chiefly PROJ's database), 17 decoding and about 43
the census. Reading plain GeoTIFFs with libtiff alone would save the 41, but the CRS still needs PROJ,
which leaves about 88 ms against a target of 81, and a second reader to keep. We did not build it.

## URLs that someone else chose

`/vsicurl/` has no setting that stops it following redirects, so an allowed prefix would protect
nothing. The cluster reads URLs through a small virtual file system over our own HTTP client
(`raster/web_file.h`), which also tells a 503 from a 404 and caches neither. Allowing only the GeoTIFF
driver is not enough either: a GeoTIFF's metadata can name any file as its overviews, so such a file
is refused.
