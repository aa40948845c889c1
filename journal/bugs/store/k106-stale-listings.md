# K106: stale listings failed an import

Found by [the work on stray writes](../backups/v86-stray-writes.md), and shown by the independent test under load and faults.

**How it showed.** Listings that lacked a piece of an uploaded GeoTIFF for 4 s failed its import.

**Cause.** A missing object fails a job only if most control nodes miss it. But a piece's key holds its checksum, so the driver had no key to ask about.

**Fix.** It asks about the files, by name and size. Unless a majority misses a piece too, the import begins again.

**Test.** `test_k106_` in `tests/regressions/store/test_stray_writes.py`.

**Cost.** None.

**What is left.** A download that has begun still breaks off at a part that seems missing. It cannot pass for whole.
