# I231: long ids were changed, and their regions merged

A lead of the independent search of public reports.

**How it showed.** A number of 20 digits became 9223372036854775807: as a feature's own `id`, under `NAME` for `name`, in TopoJSON, and in any column that `--regions-out` copies.
Two ids of 17 digits became one beside a fraction.

**Cause.** GDAL holds 64 bits. An earlier check refused only the exact field of the names, in GeoJSON.

**Fix.** Any such number in an object is quoted before GDAL sees it, which replaces that check. A name of 2^53 or more in a column of fractions is refused, since its digits are gone.

**Tests.** tests/cli/test_ids_and_rules_as_saved.py.

**Cost.** One more scan of the text of a JSON file that GDAL reads, and a second parse if it has such a number. Not timed.
