# I20: a result from another process had lost its tables and maps

Found by an outside reviewer of 0.2.0.

**How it showed.** `.patches()` said that the job kept none.

**Cause.** Only the name of the result's folder was pickled, and the folder went with the original.

**Fix.** A pickle holds the files. A forked process no longer removes its parent's folder.

**Tests.** `test_a_pickled_result_keeps_its_files`, and the case of I20.

**Cost.** The files pass through memory.

**Second reader.** A cluster's results were passed out of and back into forked processes, and a local one was copied deeply: held.
