# I1: one upload of 16 kB killed every worker

Found by an outside reviewer of 0.2.0.

**How it showed.** One byte made a TIFF's header say 65,281 bands in place of 1. With a band chosen, the program asked for 2 TB and aborted.

**Cause.** Our buffer for a block was sized from the header with all its bands, while the test for a huge block counted one band.

**Fix.** `check_block_sizes` (`raster/source_limits.h`) runs when a band is opened, and counts all the bands that are stored together. It refuses a row of over 256 MiB
and a block of over 4 GiB from anybody. On a node the limit is much lower: see [K5](../limits/k5-huge-tile.md).

**Test.** `SourceLimits.NoHeaderClaimsARowOrABlockBeyondAllMaps`.

**Cost.** A damaged header that stays below those limits can still make `run` take some gigabytes before it gives its error.

**Second reader.** Uploaded 17 headers with huge blocks, bands and rows, in several codecs. No node died, but a very wide fax filled a worker's memory: see
[K5](../limits/k5-huge-tile.md).
