# E82: a disk that filled under a geodatabase could lose all its tables

What was left of [Z76](z76-disk-that-fills-under-a-geopackage.md).

**How it showed.** A tmpfs was filled just after QGIS had checked for room, and a table in a `.gdb` was replaced. The job failed, as it should. But of 26 such failures, 9 emptied the old table, and after 3 the geodatabase could not be read.

**Cause.** GDAL emulates the transaction with copies of the files, and needs room both to make those and to put them back.

**Fix.** GDAL changes a copy in memory, of the system tables and the table that is replaced. The files that differ are written to a hidden folder and flushed. Then they are renamed into place, and back if that fails.
The job fails if another program has changed those files meanwhile.

**Test.** `test_e82_` in `tests/regressions/in_qgis/test_qgis_databases.py`. By hand: the same tmpfs with 49 amounts of room. After each failure, every file was as before.

**Cost.** The old and the new table are held in memory. Like GDAL's own commit, the few renames are not one step: the new table's files come first, and the catalog last.

**Attacked** by a tester: tables were added and replaced in a geodatabase with a feature dataset, indexes, a domain and a relationship, also while another of its layers was open or being edited. The other tables, the domain and the relationship stayed. The test fails without the fix.
