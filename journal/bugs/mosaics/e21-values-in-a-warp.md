# E21: a warped VRT changed classes

Found by a second reader of [I5](../reading/i5-signed-bytes-in-vrt.md). The builder found the second case.

**How it showed.** After `gdalwarp -wt Byte`, class 400 was counted as 255. After `-dstnodata 0` on a map of Int32, class 0 was counted as class -1.

**Cause.** We followed a value into the VRT's band, but not through the warp. That holds it in a type of its own, and for some types moves it off the no-data value.

**Fix.** `raster/vrt/member_values.cpp` follows it there too, and refuses a value that would change. The message says how to warp the map again.

**Tests.** The last two in `tests/cli/test_vrt_members.py`, which also follow that advice.

**Cost.** The source of such a warp is read twice.

**Second reader.** Tried seven types with masks, cutlines and resamplings. With `-r mode`, a map of bytes still had class 0 counted as class 1 (F21).
