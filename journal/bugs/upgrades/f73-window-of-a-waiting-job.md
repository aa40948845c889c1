# F73: a job that waited through the upgrade counted another window

Found by a tester of [Q55](../regions/q55-earlier-import-with-swapped-axes.md), whose fix caused it.

**How it showed.** Version 0.2.0 accepted a job with a window on a world map with swapped axes. After the upgrade it counted other ground, or failed.

**Cause.** The map and the job's regions were transposed, but its window was not.

**Fix.** A job's record says whether it was admitted by the map's usual axes. If not, and the map is read transposed, so is the window.

**Test.** `test_q55_a_clusters_*`, whose ledger has two such jobs.

**Cost.** One more field in a job's record, which 0.2.0 ignores, and a key in such a job's order.

**Attacked.** A tester ran the finder's script, and submitted windows in the middle of a rolling upgrade. It held for an upgraded node, but not for the last node of 0.2.0 ([Q73](q73-window-admitted-by-020.md)).

**Replaced.** The control nodes now [upgrade together](../../upgrades.md), and old records are corrected once. The test now checks that.
