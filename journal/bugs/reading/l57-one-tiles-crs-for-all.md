# L57: a VRT gave all its tiles the CRS in the first tile's metadata

Found by a tester of the fix of [T53](t53-arcgis-metadata-as-a-side-file.md), which caused it.

**How it showed.** A tile in metres was counted in feet, with no warning.

**Cause.** Only the first member was asked.

**Fix.** If that has such a CRS, the others are compared with it, and a difference is refused.

**Tests.** `test_l57_*`.

**Cost.** Such a VRT opens all its members at the start.

**Attacked.** A tester tried damaged metadata, a missing member and 1,500 members, which took half a second longer. It held.
