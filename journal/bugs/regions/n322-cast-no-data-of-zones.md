# N322: the no-data of zones that were cast to another type becomes a region

Found by the independent test of the later fixes to inputs and clients.

**How it showed.** The zones 1 to 4 had the no-data value -9999, and were cast to `uint16` or `uint8`, which kept the declared value. The padding became the region 55537 or 241, with no question. The same file as a map is asked about.

**Cause.** `FillQuestion::is_answered` in `src/grid/fill_question.cpp` passes any positive number of a zone that is no round limit, before `is_cast_of` is asked. But such a value is no ordinary number: the file's own no-data value gives it away.

**Fix.** A zone's number is not passed if a cast makes it of the file's no-data value.

**Test.** `test_n322_*` in `tests/regressions/regions/test_cast_no_data_of_zones.py`.

**Cost.** Not timed. It is a few comparisons for each zone, and such a file now gets a question.
