# I107, U104: a threshold in real units was applied to stored values

Found by the independent test of the inputs, and for masks by that of public reports.

**How it showed.** `0.45..` on NDVI with a scale of 0.0001 gave 99.98% for 49.64%. A mask got not even the warning.

**Cause.** The scale was never compared with the rules, and a mask's warnings were dropped.

**Fix.** A range is refused unless each end means the same in both units, or cannot be a real value in the band's type. An imported map is known by its stored warning, so earlier imports are covered too. A result repeats its mask's warnings.

**What else was tried.** Converting the threshold would change, in silence, the results of those who followed the manual and wrote stored values.

**Tests.** `test_i107_*`, `test_u104_*`, and tests/cli/test_stored_values.py, with two versions of GDAL.

**Cost.** With a scale such as 0.1 most thresholds are in doubt, and the map must be copied once, in either unit.
