# A local `rank` once failed with a missing tree

Found by the check of a benchmark's ranking, which ran `rank` on a large GeoTIFF.

**How it showed.** "The stored object ebf6c75d422c9512.tree is missing", once in four runs.

**Cause.** On one machine, all threads write the nodes of the patch tree to a store in memory, which had no lock. The failure itself was not seen again, so that cause is inferred.

**Fix.** `MemoryStore` has a lock.

**Test.** `MemoryStoreOfManyThreads.KeepsEveryObject`.

**Cost.** One lock for each stored node.
