# K8: damage in a stored zip member was counted

Found by an outside reviewer of 0.2.0.

**How it showed.** 4,096 zeroed bytes in a member without compression became class 0.

**Cause.** GDAL compares a member's CRC only when it inflates.

**Fix.** `raster/archive_member.cpp` adds up the CRC while it reads the member, and looks for it in the archive's directory. The chunks of a zipped Zarr array are checked too.

**Tests.** `test_a_member_that_a_zip_archive_stores_as_it_is` in `tests/cli/test_damaged_sources.py`.

**Cost.** The member was already read once for this. A Zarr array in an archive is now decoded twice.

**Second reader.** Read stored members of Zip64, streamed and nested archives, and all were accepted. A remote archive was refused because of its
server's home page (F3).

**Mended since.** F5: ENVI's driver inflates a gzipped file itself, and never reached the checksum. That file is now read to its end once.
The test is in `tests/regressions/sources/test_more_sources.py`.

**Second reader.** Tried six gzipped ENVI files (F5). Sound ones were read, and a cut one refused. One that was cut before it was gzipped gave class 0 (E5).
