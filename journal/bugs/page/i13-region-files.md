# I13: the page read other regions from a file than the command line

Found by an outside reviewer of 0.2.0.

**How it showed.** A shapefile that was edited in place gave its old shapes, and ids beyond 2⁵³ were rounded.

**Cause.** The `.shx` was ignored, and whole numbers were read as doubles.

**Fix.** Shapes are read in the order of the index, and a file whose shapes and rows differ in number is refused. Long whole numbers stay
text in GeoPackage, `.dbf` and GeoJSON.

**Tests.** The last three tests of `region_files.spec.ts`, and the cases of I13.

**Cost.** The page holds a second copy of the `.shp` while it reads.

**Second reader.** Deleted rows, heights and measures, and negative 64-bit ids in three formats: held. Times are spelled differently, and only the page keeps all the digits of a shapefile's column that is over 18 wide.
