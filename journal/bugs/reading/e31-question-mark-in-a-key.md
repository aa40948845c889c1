# E31: a key with a question mark lost its side files

Found by a tester of the clients.

**How it showed.** `s3://bucket/map?.tif` was counted without the no-data value of its `.aux.xml`. So was such a `file://` name on a cluster.

**Cause.** We took the question mark for the start of a query.

**Fix.** Only a web address has a query.

**Tests.** `test_e31_*`.

**Cost.** None.
