# A measure is one file

Core areas were named in 34 files, and ten more metrics of each patch were still to come.
Now each is one file with a state, a way to combine two states, and a plain twin.
The states travel beside the summary, so a job that names no measure runs the code that it ran before.

## The problem

Each sum of a patch was a field of `Patch`. So a new one touched the kernel, the merge, the wire format, the totals, the table and the
plain labeler, and made every job's patches larger. A convex hull could not have been a field at all.

## What we chose

- **A column of states for each measure, behind one pointer in `Summary`.** The labeler and the merge did not change. The `Measurer`
  reads what they leave behind: the scan's runs, and which piece became which patch.
- **A measure sees all the runs of a piece at once.** The first sketch handed them over one by one. But a hull wants them in order, and
  counts by column want the box first. One counting sort for each tile serves all measures.
- **A margin in place of a hook at each seam.** Contrast needs the class across each face. A seam could report its contacts, but then each
  measure would describe a face twice, and the corner where four tiles meet once more. Core areas had a margin already, even for regions
  and at the antimeridian.
- **The box belongs to the machinery.** It decides whether a patch goes round the Earth, so `bbox` only turns it into coordinates.
- **The twin returns a state, and shares `finish`.** So `verify` agrees to the bit and tests the tiling. The formulas are tested against
  FRAGSTATS's and landscapemetrics's tables instead, patch by patch.

## The antimeridian

A centroid needs a patch's pieces side by side. The last merge walks the pieces that touch across the antimeridian, and moves each by whole
turns. A patch that meets itself a turn away has no such layout. We treat every patch that has cells at all longitudes as one of those,
even a spiral that never closes, since its box is all that later passes know of it.

## What failed

We first made `pladj` follow landscapemetrics by leaving all boundary faces out, and it was 0.13 too high on Augusta. That package leaves
out faces against no-data but keeps the map's edge, and only for the landscape. We count the two together, and list this as its fault.

## What other jobs pay

Core-seconds on one core of an idle machine, for a synthetic map of 1.2 G cells. Each is the median of four runs, in turns, with the worst in brackets.
The later commit also has a dozen unrelated changes.

| | Before the measures | With all of them |
|---|--:|--:|
| Two plain jobs from a GeoTIFF | 3.53 (4.04) | 3.59 (3.68) |
| Fifteen reclasses from the index, much of it start-up | 1.55 (1.62) | 1.67 (1.80) |
| Two patch tables from the index | 0.56 (0.58) | 0.61 (0.85) |
| A grid of 30,000 squares | 4.52 (4.55) | 5.01 (5.25) |

The plain job paid under 2%, as expected. The grid did not, and the measures' code was not the cause. Each region searched the catalogue of metrics by
name to learn whether it needs medians, and the catalogue had grown by half. That search took 8% of the job, and is now skipped unless a name can be a median's.
