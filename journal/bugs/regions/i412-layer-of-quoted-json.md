# I412: GeoJSON with a long number lost the name of its layer

Found by the independent test of the fix of [I231](../jobs/i231-long-ids.md), which caused it.

**How it showed.** `--region-layer plots` was refused for plots.geojson.

**Cause.** GDAL named the layer after our copy in memory.

**Fix.** The copy is named after the layer.

**Test.** `test_they_keep_their_digits_*` in tests/cli/test_ids_and_rules_as_saved.py.

**Cost.** None: only a name differs.
