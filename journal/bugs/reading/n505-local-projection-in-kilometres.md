# N505: a local projection in kilometres got no areas

Found by the independent test of plain use.

**How it showed.** The map of Hanover, in an equal-area projection about its middle with `+units=km`, had empty areas, as in 7bab56d9. The warning offered only metres or degrees. In UTM with that unit it is measured.

**Cause.** `suggests_degrees` compares the coordinates with limits in metres, and ignores the unit of the CRS.

**Fix.** The side of a cell is converted by a unit that is longer than a metre. Maps in metres and feet are judged as before.

**Cost.** A map in degrees that was wrongly given a CRS in kilometres is measured, if its cells are 0.001 or more.

**Test.** `test_n505_` in `tests/regressions/clients/test_plain_use.py`.
