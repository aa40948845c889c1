# S208: an object with a key of over 1,016 bytes could not be imported

Found by the independent test of the store's fixes.

**How it showed.** The job waited, with advice to check the endpoint.

**Cause.** The key of its side file is too long to exist, and that 400 was taken for "try again".

**Fix.** Those codes of Ceph, Amazon and MinIO mean "absent". Only Ceph's was tried. A key with a blank, which was refused as if it were a web address, is now taken too.

**Test.** `test_s208_` and the test of blanks in `tests/regressions/sources/test_keys_and_names_of_a_source.py`.

**Cost.** None.
