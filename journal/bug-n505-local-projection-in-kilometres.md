# N505: a local projection in kilometres got no areas

Found by the independent test of plain use.

**How it showed.** The map of Hanover, in an equal-area projection about its middle with `+units=km`, had empty areas, as in 7bab56d9. The warning offered only metres or degrees. In UTM with that unit it is measured.

**Cause.** `suggests_degrees` compares the coordinates with limits in metres, and ignores the unit of the CRS.

**Fix.** None was tried, so there is no cost yet.

**Test.** `test_n505_` in `tests/regressions/test_plain_use.py`.
