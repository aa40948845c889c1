# K103: `import --from` took original codes on a reclassed map of 0.3.0

Found by the manual's known issues.

**How it showed.** A tile of the unchanged source changed such a map.

**Cause.** 0.3.0 kept no record of its reclass, and no record looked like no reclass.

**Fix.** A manifest that may be of 0.3.0 is marked as unrecorded when it is read, and so is every map made from it. Tiles for it need a `--reclass`.
A projected map shows its age by how it is measured. A map in degrees now sets a number that every release reads and then overrules.

**What else was considered.** A new flag would have made every new map unreadable to 0.3.0. Asking about every new class misses exchanged codes, and refuses a sound correction that adds one.

**Tests.** `tests/cli/test_unrecorded_imports.py`, on the kept samples, and `test_k103_` in `tests/regressions`.

**Cost.** Maps in degrees that 7bab56d9 imported are asked about too, and so is any map whose projection could not be judged.
