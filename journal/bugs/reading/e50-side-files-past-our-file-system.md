# E50: a side file that GDAL failed to fetch by itself still counted as absent

Found as we checked the fix of [E34](e34-side-files-that-gdal-fetches.md).

**How it showed.** A tile's no-data became a class, if the connection for its `.aux.xml` was refused, or if the request for its text failed. That took a VRT in an archive, a VRT within a VRT's text,
a name in CDATA, or another driver that names a remote file.

**Cause.** A refused connection sends no request for us to see. And GDAL silences our handler while it fetches the text.

**Fix.** Every VRT is parsed to give its members our prefix, and one in an archive comes through our file system for that. For other drivers, GDAL's warning of a failed connection is an error,
and so is an `.aux.xml` that only GDAL has fetched.

**Tests.** `test_e50_*`.

**Cost.** A VRT is parsed once more by each thread. A format such as OziExplorer's, whose image is on a server and has an `.aux.xml`, must be downloaded.

**Attacked.** A tester read sound maps with side files under 18 names and both versions of GDAL; none was newly refused.
