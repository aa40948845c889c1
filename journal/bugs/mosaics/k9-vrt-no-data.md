# K9: a VRT lost a class that was another member's no-data value

Found by an outside reviewer of 0.2.0.

**How it showed.** With no-data 0 in the west and 255 in the east, the east's class 0 was left out.

**Cause.** `gdalbuildvrt` gives the band the first member's no-data value.

**Fix.** If some members share the band's value and others do not, `raster/vrt/member_values.cpp` reads each of the others once, when it is first
needed, at any depth. It refuses the VRT only if the member really holds that value. The way on is `-vrtnodata`, or `--nodata`.
A value that the user gave the VRT, and that no member has, is taken at its word.

**Tests.** `test_one_members_no_data_value_is_a_class_of_another` in `tests/cli/test_vrt_members.py`.

**Cost.** Such a member is read twice, the first time by one thread.

**Second reader.** Put such a mosaic beneath other VRTs, warps and windows, in an archive and behind `vrt://`. Each was refused.
