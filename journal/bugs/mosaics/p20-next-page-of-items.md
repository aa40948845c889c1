# P20: the wheel counted only the first page of STAC items

Found by a tester of the fixes.

**How it showed.** With a next link of the type `application/json`, two tiles of three were counted.

**Cause.** GDAL 3.10 follows only one type of link, and says nothing of the others.

**Fix.** We join the pages ourselves (`raster/vrt/stac_pages.h`). A page that is missing is an error. A link that needs a POST is left to GDAL.

**Tests.** `test_p20_*`.

**Cost.** The first page is read twice, and the items stay in memory.

**Second reader.** Tried other spellings of the name, redirects, and links with a POST or with headers. That found L31 and L34. A relative link is refused, as Debian's build refused it before.
