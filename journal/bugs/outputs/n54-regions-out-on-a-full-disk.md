# N54: `--regions-out` aborted on a full disk

Found by a tester who ran every command that writes files on a real full disk.

**How it showed.** `run` and `submit` ended with `std::out_of_range` and SIGABRT. No file was harmed.

**Cause.** After a failed write the rows stopped, but each class still got its view, from values that had not been gathered.

**Fix.** The writer stops at the failed write.

**Tests.** `test_n54_*`.

**Cost.** None.

**Attacked.** A tester wrote to full disks of 17 sizes, and got an error and no file, or all the regions.
