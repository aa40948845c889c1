# C603: the page could not measure a patch in a job on several maps with saved legends

Found by the independent test of the clients.

**How it showed.** Each patch's card said "A job has no field 'map_legends'".

**Cause.** The cluster notes the saved legends in such a job's request, and the page sent that note on with its query.

**Fix.** `asItRan` drops it. The query takes its map's own legend from the result, as for one map.

**Cost.** None.

**Test.** "C603" in `web/tests/patches_of_layers.spec.ts`, with two legends, of which one has no-data.
