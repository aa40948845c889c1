# T50: on a full disk, QGIS's tables were cut short and the algorithm succeeded

Found by a tester of the clients. It is one of the faults of [N53](n53-files-of-qgis.md), whose page has the cause, the fix and its cost.

**How it showed.** A CSV had 295 of its 300 rows, and a GeoPackage had no layer that could be read. The earlier file of that name was gone.

**Tests.** `tests/regressions/in_qgis/test_qgis_publishing.py`.
