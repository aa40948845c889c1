# M90: a result does not say that GDAL computed its cells

**How it shows.** A VRT that halves a map's resolution gives a table like that of any file.

**Fix.** `run.map.computed` says so, and so does the line below the table. A warning would be wrong, since our own advice makes such VRTs.
A new field in the manifest would make 0.3.0 call the map damaged. So the fact is stored as a sentence among the map's warnings, and the report takes it out.

**Test.** `test_m90_` in `tests/regressions/mosaics/test_computed_vrts.py`.
