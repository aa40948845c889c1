# L55: in QGIS, a table in SpatiaLite replaced the job's polygons

Found by a tester of [T51](t51-tables-in-a-geopackage.md).

**How it showed.** With a `spatialite:` destination that named the polygons' own table, one polygon of three was left.

**Cause.** Only the tables of the provider `ogr` were compared.

**Fix.** Those of every provider are. A table in a file is known by the file's real path, whichever provider opens it. One on a server is known by its database, schema and name.

**Tests.** `test_l55_*`. No test has a database server.

**Cost.** A table on another host is refused if its database, schema and name are those of the input.

**Attacked.** A tester named the polygons' own file in nine ways. A table within a shapefile deleted it (Q52); the rest spared it.
