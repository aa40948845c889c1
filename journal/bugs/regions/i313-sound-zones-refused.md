# I313: zones are refused because one on the rim has a number far from the others

Found by the independent test of the fixes to inputs.

**How it showed.** 25 counties of equal size have FIPS codes, and the file declares its no-data. One in a corner is of the next state (9011 beside 25001 to 25047), and is called fill. So is the outermost of the rings 100, 200, 500 and 1000. The zones 0, 10, 20 and 30 are refused because 0 "is no class in ESA WorldCover". 6f179e1d took all three. The first command offered drops a true zone.

**Cause.** `ZoneNumbers::open` asks the whole question of a map of classes or amounts. But numbers of zones are names, so gaps between them and the codes of products mean nothing, and a zone on the rim seldom has a patch inland.

**Fix.** Zones are asked only about markers, and about 0 only where it pads them.

**Cost.** Padding with an ordinary number, such as 77, is a zone again. Nothing tells it from an outer ring.

**Test.** `test_i313_*` in `tests/regressions/regions/test_zones_with_scattered_numbers.py`.
