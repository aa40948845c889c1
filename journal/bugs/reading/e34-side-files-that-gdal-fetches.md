# E34: a side file that failed beneath an inline VRT counted as absent

Found as we checked our own fixes of the reading of maps.

**How it showed.** With the text of a VRT as the map's name, or as a member's, a 401 to GDAL's own request for a tile's `.aux.xml` made its no-data a class. A lasting failure was already noticed.

**Cause.** GDAL fetched those files past our file system, and takes any failure for an absence.

**Fix.** The members of an inline VRT come through our file system. For what a driver still fetches by itself, the last answer for each side file is judged as our own would be.

**Tests.** `test_e34_*`.

**Cost.** Such reads have only GDAL's own retries. A connection that failed before the request was sent went unnoticed, which was [E50](e50-side-files-past-our-file-system.md).
