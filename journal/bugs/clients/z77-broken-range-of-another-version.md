# Z77: `download` kept the bytes of another version if their answer broke off

Found by the second reader of [T78](t78-reworded-etags.md), whose fix caused it.

**How it showed.** A proxy sent 100 bytes under another ETag, broke off, and then served the first version again. The command ended well, with a Parquet file made of both.

**Cause.** Only whole answers had their ETags compared, but the bytes of a broken one are kept.

**Fix.** The tag is compared as the headers arrive, as in Python.

**Test.** `test_z77_` in `tests/regressions/clients/test_broken_answers.py`. It shares its proxy with `test_t28_`, whose cases are unchanged.

**Cost.** None.

**Attacked.** A tester read the change and reran its tests, and found no fault.

**Attacked again** by a tester: a proxy broke off the second, third or fourth range. With another ETag or none, the command failed and left no file. With a weak form of the same one, the file was right.
