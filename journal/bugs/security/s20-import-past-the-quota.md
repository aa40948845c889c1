# S20: a small GeoTIFF could fill the store

Suspected by an outside reviewer of 0.2.0, and real.

**How it showed.** A file of 260 kB, whose strips all point at the same noise, became a map of 30 MB for a user who may have 1 MiB. Each further strip cost the file eight bytes.

**Cause.** The quota was looked at only when an import was accepted, and the size of a GeoTIFF's map is not known then.

**Fix.** An import is told its room: what would bring its owner's maps to twice `max_map_bytes_per_user`. Twice, so that an ordinary import which began just below the quota still ends.
A leaf stores no pack that would take it past the room. Heartbeats and answers carry the bytes stored, and each lead stops the import once its parts together pass it.
The room is worked out again as the import ends, since the user's other imports may have ended meanwhile.

**Rejected.** Reserving a byte a cell, as a synthetic import does, would refuse real maps that compress fifty times. An equal share for each task would refuse real maps that are uneven.

**Cost.** An accepted import can now fail for its size. Orders, heartbeats and answers have one more number each, so the workers' format changed.
The workers may write on for about one heartbeat at each level of leads. What a failed import wrote stays until the garbage is next collected, as after a cancel.

**Tests.** `test_s20_` in `tests/regressions`, the scripts about room in `lead.txt`, and `AnAcceptedImportMayBring...` in `admission_test.cpp`.

**Second reader.** Imports of 4 GB were stopped at about 70 MB, also with a worker killed, and of ten at once only the one that fitted ended. Failed ones add up until the collector removes them.
