# L14: a tar file that was cut short lost its later tiles and side files

Found by a tester of the clients and their sources.

**How it showed.** Of 40 cuts of a tar file with four tiles, 18 gave the census of fewer tiles, with status 0.

**Cause.** GDAL ends its list of members in silence at the first header that it cannot read. It also cuts a pax name at 100 bytes, which hid a side file in the
same way.

**Fix.** `raster/tar_file.cpp` follows the headers once for each archive, checks their sums, and requires the closing block. It refuses a tile or a side file
whose name GDAL has cut. A file of regions in an archive is checked too.

**Tests.** `test_l14_*` in `tests/regressions/reading/test_tar_files.py`.

**Cost.** A gzipped tar file is inflated once more. One that was written without a closing block must be unpacked.

**Second reader.** Read sound archives in five formats of tar, and one of two gzip streams. All were accepted. A remote one was refused because of its
server's home page (F3).
