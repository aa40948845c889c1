# Stored tables

**Problem:** a census of a large place cost one fold for each pack, and each worker built those for itself. From empty caches, nine years of 2 G cells took 5.3 s and read 1.5 GB.
**Choice:** the index job stores the totals for every set of classes, and a census reads one entry for each of its own.

The patches of a class depend only on which of the map's classes it holds, and on the connectivity. Eleven classes have 4,094 such sets.
A [fold](folds.md) already says what becomes of a small patch under each of them. Joining folds along their seams, and folding away the hubs that have left the rim, does that for a whole map.
