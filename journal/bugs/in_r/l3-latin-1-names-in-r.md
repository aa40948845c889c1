# L3: R lost the names of regions that were not UTF-8

Found by a tester of the clients.

**How it showed.** From a shapefile without a `.cpg`, Süntel and Mühle came back as `NA`. A cluster refused the job.

**Cause.** sf hands over the raw bytes. The program read them as Latin-1, and R took the failed match for `NA`.

**Fix.** R decodes such names as the program does. A name that matches none of the user's is now an error.

**Tests.** `test_l3_*` in `tests/regressions/clients/test_client_options.py`.

**Cost.** None.

**Second reader.** Tried a Latin-1 shapefile here and on a cluster, in the C locale and in UTF-8. The names came back as sf gives them.
