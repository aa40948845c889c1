# The census from graphs, tuned

In a census of an imported map, half of the time went into adding up metrics, and for some reclasses into joining patches.
We moved the sums into vector code, and let the union-find follow four lists of links at once.
A typical job takes about 30% less processor time, and the slowest kind about 40% less.

The core-seconds of a whole-map job with a fresh reclass decide how many jobs a cluster can take. In a
profile of `run` on one thread, **half of them went into the tally**, and a tenth into uniting nodes. For
a reclass that merges the large classes it was the other way round, and those jobs are the slowest.

Unless they say otherwise, figures are from one thread of a 32-core Xeon VM (with AVX-512) that was shared
and heavily loaded, on `continent` of 3 G cells. Contestants took turns and gave equal results. A "fresh"
figure is the mean of the same 16 random jobs, each the better of two runs.

## The tally

`8aa95cd` "metrics: exact sums in vector code, no gaps in the digest's loops, and oblong cells in batches"
took a fresh job from 0.193 to 0.150 core-seconds, and from 0.38 to 0.28 on 32 workers.

- **Counting outlines.** Patches come by size, so each count in memory waited for the one before. The
  three commonest outlines are now counted from masks, and the gaps are closed before the digest, whose
  three rounds are three loops. Together that took 43% off this loop; we did not time them apart,
  and counting the commonest outline alone [once gained nothing](exact-sums.md) on an EPYC.
- **Exact sums.** The products of 128 bits were scalar. Cut into limbs of 21 bits they are vector code,
  and the same integers.
- **Cells that are not square** were measured one patch at a time. In batches, 300 M such cells take
  0.054 core-seconds, not 0.174.
- **Small tallies.** A region's tally cleared and read a whole table for a few hundred patches. The table
  now gains rows with the patches (`6d8ccd0` "metrics: a tally's table grows with its patches, so that
  small ones are cheap too"). That took about a third off the tally of 3,000 districts, which is lost in the noise of
  the whole job.

**That first commit made the census far slower on processors without AVX-512**: 0.40 core-seconds with
the AVX2 code forced, against 0.23 before. Every test passed, on every instruction set. Highway 1.0's
`Compress` copies its table to the stack on each call there. With a table of our own it was 0.21 (`2dfc5e3`
"base: choose lanes from a table of our own, as Highway's is copied on every call before AVX-512"). We
now time both. That also showed that measuring had never been vector code under AVX2, which cannot convert
64-bit numbers. Converting in halves saves 8% there (17% in degrees), and costs up to 2% under AVX-512 (6%
in degrees): `e351848` "metrics: convert 64-bit numbers in halves, so that measuring is vector code without
AVX-512 too".

## Uniting

Links are sorted by one of their nodes, so each link's search waited for what the last had stored.
Time in that loop over six reclasses that merge large classes, with the plain loop as 1:

| | |
|---|---|
| Compress only one of the two paths | 1.17 |
| First filter out, 64 at a time, the links whose nodes are united already | 0.93 |
| Keep the root in a register while the node repeats | 0.88 |
| Prefetch the other node's parent | 0.87 |
| Hook each node to its first neighbour without a search, and unite the rest afterwards | 0.77 |
| Two halves of the list side by side | 0.52 |
| **Four quarters side by side** | about 0.45 |

Our first try at this, with eight streams in arrays, gained next to nothing: GCC turned its lookups into
vector shuffles. We nearly gave the idea up. The kept form is `035bf67` "graph: follow four quarters of
the links side by side, and add up patches in the nodes' order". With the five largest classes merged,
a job went from 0.42 to 0.29 core-seconds, and 8-way from 0.46 to 0.31.

## Together

From `7081919` "journal: the campaign on the last code, and the stall that is still open" to `035bf67`,
which also has a cheaper merge and rim. Core-seconds; in brackets, the best and the worst job:

| | Before | After |
|---|---|---|
| Fresh | 0.199 (0.159-0.252) | **0.143** (0.115-0.231) |
| Fresh, AVX2 forced | 0.264 (0.204-0.348) | **0.183** (0.156-0.254) |
| The five largest classes merged, 8-way | 0.61 | **0.34** |
| The same, AVX2 forced | 0.52 | **0.31** |
| Fresh, on 32 workers; three runs of four jobs | 0.38, 0.39, 0.45 | **0.28, 0.30, 0.30** |

The load changed from row to row, so compare only within one.

## What we left

- The digest is now the largest single cost, about a sixth: six 64-bit multiplications for each
  patch, which its definition fixes.
- Aligning the nodes' arrays to cache lines gained 1 to 3%, within the noise, and was dropped.
- Stored totals for each class of each pack would skip most of this work. As in
  [the stored form](stored-form.md), we hold that too close to caching results.
