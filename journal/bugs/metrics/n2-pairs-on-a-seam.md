# N2: a limit for one tile was applied to whole seams

Found by an outside reviewer of 0.2.0.

**How it showed.** With an allowed `--radius`, a job failed late with "over 15000000 pairs of patches", depending on where its seams fell.

**Cause.** A merge put the waiting links of both halves, and those of the whole seam, into one set with a fixed limit.

**Fix.** The limit is gone. Only runs wait on a rim, and a pair is compared when the first of its runs leaves the band. Links are handed on as they
become final, in the middle of the search (`measuring/link_search.h`).

The limit of 100 million vertices on open outlines had the same fault, and is gone too. Waiting corners are packed, and a merge shares them with
its halves (`measuring/held_corners.h`). On a cluster, a task's limit on memory still applies, as it does to every job.

**Tests.** `test_n2_*` and `test_no_seam_has_too_many_open_outlines`.

**Cost.** The corners in a summary have a new layout. On 20 M cells, outlines take 1.16 core-seconds for 0.95, and `prox` on a projected map 1.5 for 1.4.
The second test's job takes 1.0 GB, where 0.2.0 took 4.4 GB and then refused it.

**Second reader.** Links were right on random maps in degrees with tiles from 1 cell up. But nothing bounded the links that waited in `run`: a chequerboard of 270,000 cells took 3.7 GB at a radius of 300 ([M3](m3-waiting-links.md), since mended). A cluster's limit on a task held.

**Second reader.** On 120 random maps in tiles from 1 cell up, every outline was the union of its cells. Outlines just under and over 5 million vertices passed and failed alike in three tilings.
