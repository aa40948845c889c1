# What the checks of a map's files cost, and what they catch

## Time

Processor seconds for `run --threads 2` on 144 million cells, as the median of five alternating runs on a busy machine. Differences under 10% are noise.

| The map | 0.2.0 | Now | Why |
|---|--:|--:|---|
| A tiled, deflated GeoTIFF | 0.32 | 0.34 | |
| The same through `/vsicurl/`, on loopback | 0.45 | 0.40 | |
| A VRT that places it | 0.34 | 0.33 | |
| A VRT that warps it | 2.50 | 3.30 | Each block is inflated twice. |
| A deflated GeoTIFF in one strip | 1.02 | 1.30 | Likewise. |
| A GeoTIFF in zstd, from GDAL | 0.36 | 0.38 | |
| One of our own maps, in zstd with checksums | 0.32 | 0.46 | Each block is decoded twice. |
| Erdas Imagine | 0.58 | 0.61 | |
| An ASCII grid of 16 million cells | 0.90 | 1.10 | Its values are counted first. |
| A GeoTIFF that a zip archive stores as it is | 0.32 | 0.34 | |
| A GeoTIFF in a gzipped tar file | 1.71 | 1.74 | |

## Sound files

We wrote one map in 77 ways, with every driver of GDAL 3.6 that would take it. Each file that 0.2.0 reads gives the same digest now: on a disk, beneath a VRT,
in a zip or tar file, and through a URL, `/vsicurl/` and `s3://`. The sample maps give the same numbers and warnings, with Debian's GDAL and with the wheel's.

After the fix of [E50](bugs/reading/e50-side-files-past-our-file-system.md) we compared with 0.2.0 again, in 960 runs with the two builds: a file of each driver on a disk, on a server, in a zip file,
behind `vrt://` and beneath VRTs of each, and the sample maps. No digest or area differed, and nothing more was refused. Of 472 runs on cut files, four were wrong, all by [E52](bugs/reading/e52-cut-fax.md).

## Damaged files

Each file was cut at four lengths and each of its side files at three. Files with a compressor had six bits flipped. With either GDAL, the outcome was the right
census or an error, except where the format has neither a length nor a checksum:

- An XYZ file that is cut gives fewer cells.
- A header of plain text that is cut may lose the cell size, as in EHdr, Idrisi, MFF and PCI's `.aux`.
- GDAL writes zstd without a checksum, so a flipped bit there can give other cells.
- A netCDF-4 file's index of chunks has no checksum, so a flipped bit there can lose a chunk.

`tests/cli/test_every_driver.py` repeats the cuts and flips on the file that holds the cells.

Later, 56 drivers' files and 258 damaged copies also went through `import --to` and a cluster's import, and the GeoTIFFs through a URL and an upload that the workers read.
So did 55 and 254 with the wheel's GDAL. Each sound file gave the census of `run`. Each damaged one gave that too, or was refused and left no map.
