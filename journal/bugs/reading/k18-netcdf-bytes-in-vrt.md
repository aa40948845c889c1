# K18: negative bytes of a classic netCDF file were 256 too high beneath a VRT

Found by an outside reviewer of 0.2.0.

**How it showed.** Classes -2 and -1 were reported as 254 and 255.

**Cause.** GDAL takes those bytes for unsigned, and so does the VRT that it writes.

**Fix.** [The rule of I5](i5-signed-bytes-in-vrt.md) refuses the VRT if the member has a negative class. The file itself is read rightly.

**Tests.** `test_negative_bytes_of_a_classic_netcdf_file` in `tests/cli/test_vrt_members.py`.

**Cost.** Such a member is read twice.

**Second reader.** Tried seven VRTs that nest, warp, shrink or widen such a file. Each was right or refused.
