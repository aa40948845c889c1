# F25: a link that started on 180° went round the Earth in GeoJSON

Found by a second reader of [E6](e6-links-in-kml.md).

**How it showed.** It was 359.95 degrees long.

**Cause and fix.** We left the cutting to GeoJSON's driver, which misses that case. We now cut the links of every layer in WGS 84.

**Tests.** `test_f25_*` in `tests/regressions/reading/test_reading_corners.py`.

**Cost.** The two parts have a gap of 2 cm.

**Second reader.** Links that start on, end on or cross 180° had their true length in GeoJSON and KML, from maps in metres and in degrees.
