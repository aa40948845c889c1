# W406: a `.vat.dbf` that was dropped with its map was ignored

Found by the independent test of the page.

**How it showed.** ArcGIS's table named a class "No data". `import` asks about that class, but the page imported the map without names, and counted it as a quarter of the land.

**Cause.** The page sends only the side files that a node reads, and passed over all others in silence. A node does not read this table, since that takes GDAL's drivers for vectors.

**Fix.** If the table has a column of text, the page stops, and names the commands that read it. A table of only values and counts changes nothing, and is still passed over.

**Cost.** Such a map takes the command line, or a second drop without its table. An import from a URL still does not look for the table, as the guide to classes says.

**Test.** `W406` in `web/tests/like_the_program.spec.ts`.
