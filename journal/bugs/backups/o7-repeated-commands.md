# O7: two backups at once spoiled each other, and `up --store ./s` could not be repeated

Found by a tester of the operator's procedures.

**How it showed.** Backups into one file failed, and called the ledger damaged. A second `cluster up` with the same relative store said that a cluster keeps its store.

**Cause.** Both backups wrote `FILE.unchecked`. And `up` compared a path that still had its `./` with one that did not.

**Fix.** Each backup has a temporary name of its own. Paths are compared in their normal form.

**Tests.** The two `test_o7_`.

**Cost.** A backup that is killed leaves a file `*.unchecked*`, which the next one no longer replaces.

**Second reader.** Four backups at once into one file, by different paths, all succeeded and left nothing else.
