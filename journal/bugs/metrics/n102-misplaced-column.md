# N102, E108: `whole_area_ha` held another measure, and `--at` or `--largest` failed

Found by the independent tests of the core's numbers and of edits.

**How it showed.** Beside `--metrics enn_mn`, the column `whole_area_ha` held each patch's distance to its neighbour, by every route and in `verify` too. With `--largest` or `--at`, the job failed with "a malformed answer".

**Cause.** A patch's values are the table's columns, and then those that only a metric or a labelled map needs. `ChosenRows` kept them all, put the whole area after them, and read back only as many as the table has.

**Fix.** It keeps only the table's columns.

**Tests.** `tests/cli/test_table_columns.py` compares the whole areas with SciPy's, for each way to choose rows. It also compares every column with a job that asks for it alone, since `verify` shares the code that writes tables.

**Cost.** None.
