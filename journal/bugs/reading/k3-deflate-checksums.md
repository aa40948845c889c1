# K3: a flipped bit in a deflated GeoTIFF gave another census

Found by an outside reviewer of 0.2.0.

**How it showed.** In one tall strip, in blocks of over 16 MB, and beneath a VRT that GDAL puts together, 8 to 30 of 30 flips were counted.

**Cause.** There libtiff decodes the block, and it stops before the checksum once the block is full.

**Fix.** Large blocks are first inflated in pieces, once each. Beneath a VRT we cannot know which blocks GDAL will want, so
`raster/read_checks.cpp` watches its reads, and checks each block that they touch, in overviews and masks too. A TIFF in an archive beneath a VRT is checked whole.
`GDAL_NUM_THREADS` is now always 1, since GDAL's own threads would not be watched. MRF's warning that it could not inflate a page is now an error.

Our own labelled maps are in zstd, with checksums, and libtiff stops before those too: 2 of 30 flips in such a map were counted. A block of zstd that
has a checksum is now checked in the same ways.

**Tests.** `test_a_block_of_zstd_that_fails_its_checksum`, `test_a_deflated_block_that_fails_its_checksum` and its neighbours in `tests/cli/test_damaged_sources.py`.

**Cost.** Those blocks are inflated twice. A window of a file that is one strip inflates the whole strip.

**Second reader.** Flipped bits in 12 compressed forms, alone and beneath a warp. A gzipped ENVI file gave another census (F5). So did netCDF-4, where
a row of cells became no-data, probably by a flip in its index of chunks, which has no checksum.

**Second reader.** Flipped 90 bits in a labelled map in zstd, alone and beneath a VRT and a warp. None gave another census, and sound files were read.
