# A108: zones with very many holes were refused on a cluster

Found by the independent test of the API.

**How it showed.** A zone with 562,500 specks of another got "Checking the polygons takes too long".

**Cause.** The outlines that the node had traced were checked like a user's polygons.

**Fix.** They are valid as they are made, so they are only placed.

**Tests.** `test_a108_*`.

**Cost.** None. A node's request to its own sandbox has one more field.
