# E6: in KML, a link across 180° went round the Earth

Found by a tester of the fixes.

**How it showed.** A link of 5 km at Fiji was 359.95 degrees long.

**Cause.** KML's drivers bring each longitude into range, and do not cut a line as GeoJSON's does.

**Fix.** We cut such a link in two at 180°, on a projected map and on one in degrees.

**Tests.** `test_e6_*` in `tests/regressions/sources/test_source_corners.py`, which no longer accept a refusal.

**Cost.** Such a link has two parts, with a gap of 2 cm.

**Second reader.** KML and KMZ held on eight maps, among them polar ones. In GeoJSONSeq, a link that starts exactly on 180° went round the Earth (F25).
