# Buffers round points, and mesh size across borders

100,000 points at three radii are 300,000 regions, which as polygons would take gigabytes.
So a buffer is a centre and a radius, and each task works out the spans of its rows.
Mesh size across borders reuses the pass down the tree, with a patch's whole area as the fact.

## Buffers

A polygon that misses no cell's centre by a tenth of a cell needs 70 vertices at a radius of 100 cells: 340 MB for that job, to be checked, stored and
sent. And its rim would still depend on where the vertices fall. A disc takes 40 bytes. A row's span is found by bisection with the same ruler that
measures ENN, so it is true on the ellipsoid, and its twin simply tests every cell.

A disc is a `Region` without polygons, so attachments, results in parts and every metric came with it.

## Across borders

Each cell of a region weighs as much as its whole patch's area. We considered a measure whose state lists a patch's area inside each region. That
takes one pass, but an ocean's state would list every coastal region, and no region could be reported before the ocean closed at the root. Regions
are reported where they end so that memory need not follow their number.

So a census of the whole map goes first, with the cuts of the regions' census, and its areas go down. That census may use the index. The sums are
then final in each leaf.

## What failed

The first census wrote its patches into the regions' table, since a constructor reset the flag that forbids that. Random jobs against the twin found it.
