# I5: the wheel turned negative bytes into class 0, in a VRT from an older GDAL

Found by an outside reviewer of 0.2.0.

**How it showed.** A map of signed bytes had 7,200 ha, and its VRT 10,800.

**Cause.** Before 3.7, GDAL writes such a VRT as `Byte` with a note. The wheel's GDAL opens the member as `Int8`, and clamps it.

**Fix.** Where the VRT only places the member, we copy its bytes. Where GDAL has to convert them, `raster/vrt/member_values.cpp` reads the member
once and refuses a value that would change. That rule also covers `gdal_translate -ot Byte` of a class above 255.

**Tests.** `test_the_wheels_gdal_has_a_type_for_signed_bytes_that_older_vrts_lack` and its neighbours in `tests/cli/test_vrt_members.py`.

**Cost.** A member whose type does not fit its VRT's is read twice.

**Second reader.** Narrowed Int16 to bytes by a translation and by a warp, with both GDALs, and both were refused. A warp that is told to work in
bytes (`-wt Byte`) still clamped the classes ([E21](../mosaics/e21-values-in-a-warp.md)).
