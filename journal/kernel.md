# The cell kernel

The innermost loop labels the cells of one tile, and sets the speed of every census from a GeoTIFF.
It finds runs of equal cells with vector compares, and then works on runs, with no branch that depends on the cells.
That is over ten times as fast as a plain labeller on typical land. We also once tuned it on the wrong processor.

`src/label/scan.cpp` labels every file that `run` reads directly, every pack that a window cuts
through, and every pack once at import. Until the section on the second scan, all figures are from one
core of a 32-core Xeon VM (with AVX-512) that was shared and heavily loaded, so contestants took turns
and we counted CPU time. Trust the ratios. Speeds are million cells a second. Ecuador is typical land,
with 12 cells in a run; Rhode Island is dense, with 5; São Tomé is sparse, with 114.

## Why runs

Vector compares find where runs start, 64 cells at a time. All later work is for each run, and a run
brings its own perimeter: two upright faces, and two level ones for each cell, less its contacts. The
plain labeler visits each cell and its neighbours. `bench/kernel.cpp` times a whole census from cells
in memory, merges and totals included; median of 7 (worst-best):

| | Ecuador, 4-way | Ecuador, 8-way | Rhode Island, 4-way | Rhode Island, 8-way | São Tomé, 4-way |
|---|---|---|---|---|---|
| plain labeler | 52 (50-53) | 50 (48-50) | 30 (29-31) | 29 (29-30) | 59 (58-59) |
| AVX3_DL (AVX-512 VBMI2) | **672** (638-698) | **638** (609-654) | **304** (287-325) | **280** (271-301) | **1,639** (1,587-1,680) |
| AVX3 (AVX-512) | 611 (603-624) | 592 (572-603) | 296 (266-315) | 281 (275-301) | 1,671 (1,615-1,726) |
| AVX2 | 622 (605-633) | 582 (530-601) | 299 (274-319) | 283 (274-297) | 1,698 (1,619-1,742) |
| SSE4 | 615 (601-638) | 583 (559-597) | 300 (274-314) | 279 (270-296) | 1,695 (1,603-1,742) |
| SSSE3 | 455 (426-464) | 433 (411-447) | 264 (245-280) | 244 (237-254) | 1,375 (1,322-1,392) |
| scalar | 312 (298-318) | 199 (194-203) | 209 (195-218) | 147 (139-152) | 604 (598-618) |

São Tomé is in degrees, so its times include weighing each row; it ran at about 2,500 without that.

Runs are worth 6 to 10 times by themselves, and vectors 1.5 to 3 times more. **The vectors' width
does not matter**: SSE4 equals AVX-512, because the time goes into the scalar work on each run. The
step below SSE4 is most likely the missing popcount instruction. Eight-way costs 5 to 9% more than
four-way, since a corner can only join something where both rows start a run in the same column.

The throw-away spike that began this design did 740 on Ecuador with AVX-512 alone, without seams and
on another machine (an EPYC), where scikit-image did 57. Here the scan alone does 1,000 to 1,100.

## Tiles

| Side | 64 | 128 | 256 | 512 | **1024** | 2048 | 4096 |
|---|---|---|---|---|---|---|---|
| Ecuador, 4-way | 330 | 470 | 587 | 652 | **658** | 594 | 381 |
| Rhode Island, 4-way | 193 | 255 | 295 | 306 | **312** | 263 | 180 |
| São Tomé, 4-way | 549 | 857 | 1,191 | 1,491 | **1,681** | 1,805 | 1,560 |

Small tiles pay for rims and merges. Large ones outgrow the core's 2 MB cache, with their runs and
labels. 1024 is best or nearly so on all three.

## What we tried in the scan

A profile of a run from a GeoTIFF put 51% in the scan. This VM has no counters for mispredicted
branches, so we built variants and timed the scan alone, tile by tile in turn, checking each one's
sums against the first's. One of two races, which agreed within 6%:

| | Ecuador, 4 | Ecuador, 8 | Rhode I., 4 | Rhode I., 8 | São Tomé, 4 | São Tomé, 8 |
|---|---|---|---|---|---|---|
| As it was: a loop over a word's set bits, eight at a time | 754 | 707 | 434 | 386 | 3,130 | 2,748 |
| **A table of each byte's set bits** | 951 | 868 | 511 | 447 | 3,658 | 3,235 |
| **A 16-bit compress instruction (VBMI2)** | 1,099 | 984 | 533 | 459 | 4,354 | 3,587 |
| that, with `if`s in the three loops over segments and runs | 869 | 800 | 407 | 364 | 3,902 | 3,326 |
| that, finding contacts and inheriting labels in one loop | 973 | 877 | 467 | 402 | 4,143 | 3,367 |
| that, adding a run's two sums as one 64-bit number | 1,108 | 997 | 533 | 460 | 4,366 | 3,624 |
| that, listing a row's corners first, without a branch | 1,097 | 982 | 531 | 476 | 4,377 | 3,374 |

- **Listing the set bits was the cheap gain.** We had thought that writing eight at a time took care
  of that loop's exit. But typical land has 5 to 10 marks in a word, right where the loop goes round
  again or not. We kept the compress where the processor has it and the table elsewhere. Highway 1.0
  builds that target only if asked, so the exactness test asks too.
- **Highway's portable `Compress` failed.** On AVX-512 without VBMI2 it gained nothing on Ecuador and
  halved São Tomé. On AVX2 it ran at 110 to 160 on every map, up to 20 times slower than before.
- **Branch-free segments are worth 26 to 31%** on land. Whether a segment is a contact or an edge is
  close to a coin toss. So each loop always writes, and moves its pointer on by 0 or 1.
- **One loop instead of two lost 12%**, presumably as edges then pay for the work on labels too.
- The last two are within noise, or gain on one map what they lose on another. We left them out.

The compress is 15% ahead of the table in the scan, but 9% in a whole census of typical land and
nothing elsewhere. It stays because it is 15 lines.

## From a GeoTIFF, against scikit-image

The aim was 7 times scikit-image's 4-way `label` + `bincount` from memory, with 8-way within 15% of
4-way. Our time is the whole process. CPU seconds, median (best-worst) of 7 and of 5:

| Ecuador | Once, 20 M cells | 4 x 4, 322 M cells |
|---|---|---|
| scikit-image | 0.56 (0.34-0.98) | 10.5 (6.7-13.6) |
| the same, leaving out its time in the operating system | 0.29 (0.28-0.34) | 4.45 (4.33-4.71) |
| ours before, 4-way | 0.137 (0.134-0.141) | 0.83 (0.80-0.85) |
| ours, 4-way | 0.132 (0.129-0.134) | 0.69 (0.67-0.71) |
| ours, 8-way | 0.133 (0.129-0.135) | 0.71 (0.70-0.73) |
| ours, imported, 4-way | 0.020 (0.018-0.022) | 0.046 (0.045-0.050) |
| ours, imported, 8-way | 0.021 (0.019-0.022) | 0.052 (0.048-0.052) |

scikit-image touches gigabytes of fresh memory, which was unusually dear on this VM. So on the mosaic
we are 15 times as fast as measured, 9.7 times its best run, and **6.4 times if its page faults were
free**. On the single file the aim is **missed**, at 2.2 to 4.2 times: two thirds of our time is
[starting up, chiefly GDAL](reading-rasters.md), which no kernel can help. Eight-way is within 2% from a GeoTIFF,
and within 13% from an imported map.

What remained of the scan was about 11 ns for each run, spread over three short loops. The larger gain
lay in [not labeling cells for each job at all](stored-form.md).

## A second scan: lists instead of loops that do everything

The aim of 7 times was still missed on a quiet machine, at 5.9 to 6.1. The scan was 42% of the process,
inflating 20%, loading libraries 9%, and making and tallying a 72-byte record for each patch 10%.

Counting instructions showed about 100 for each run. Free of branches, each loop did every kind of
work for every item: it wrote a contact for each edge, and began a label for each run, though few runs
need one. Now masks sort a row's segments into lists, 64 at a time, and each list has a loop of its own
with no idle work (`label/segments-inl.h`). One addition, whose carry runs along the mask, finds the
runs without a contact and the contacts that are not a run's first.

The scan alone, in million cells a second, best of 7 for each tile. On one core of a quiet AMD EPYC VM
(Zen 3, AVX2), the median of three turns:

| | Ecuador, 4 | Ecuador, 8 | Rhode I., 4 | Rhode I., 8 | São Tomé, 4 | São Tomé, 8 |
|---|---|---|---|---|---|---|
| The first scan | 1,026 | 951 | 580 | 510 | 4,263 | 3,622 |
| Lists, with bytes fetched one by one (5023e40) | 1,080 | 1,014 | 660 | 590 | 4,247 | 4,179 |
| Bytes picked by shuffles, and runs found among the segments (5889b55) | 1,220 | 1,203 | 814 | 715 | 4,664 | 4,574 |
| that, adding contacts to their labels in a second loop | 1,030 | 1,134 | 763 | 668 | 4,510 | 4,358 |
| **Contacts added together with the run's cells** (8ee7142) | **1,355** | **1,196** | **858** | **733** | **4,730** | **4,620** |
| that, never skipping a word without a cut | 1,254 | 1,200 | 784 | 668 | 2,484 | 2,456 |
| that, prefetching two rows ahead | 1,310 | 1,213 | 825 | 720 | 4,726 | 4,617 |
| that, counting upright edges in a loop of their own | 1,165 | 1,106 | 789 | 692 | 4,595 | 4,488 |

The second row is from an earlier race, in which the first scan did 981 and 949. The first column
runs first, and varied by up to 30% between turns; most others by under 5%. The gain of the row in
bold over the third is 5% on Rhode Island 4-way, and elsewhere near the noise.

- **We tuned on the wrong processor.** On the shared Xeon, with AVX-512 VBMI2, the lists alone took
  Ecuador from 1,100 to 2,100 at best, and the whole process from 0.41 to 0.32 s. We took the aim for met. The
  machine that the aim is measured on has only AVX2, and gained 7%: there, fetching each segment's
  bytes and listing set bits ate what the loops had saved. So the vectors' width now does matter.
- **A tile's enclosed patches go to the tally as columns**, as a graph's do, and only those on a rim
  become records.
- Renumbering a palette searched it once for each of its 256 bytes, which was 0.8% of the process.

The whole process is now 7.05, 6.99 and 7.10 times as fast as scikit-image on the EPYC, where 7081919 was 5.89,
5.87 and 5.87 in turns with it. Eight-way had once seemed 21% slower than four-way, but that compared two
separate races of five 30 ms runs. In turns, 50 times each, it was 12 to 13% on an imported map, and is now 3 to 4%.

On the EPYC, what is left from a GeoTIFF is the scan 40%, libdeflate 22%, loading libraries 12%, and PROJ's
database 3%. Two savings at the start were measured in a toy program and not taken. Loading libcurl on
first use would save 7 ms, or 2%, for a second set of hand-loaded functions. Loading GDAL with
`RTLD_DEEPBIND` would save 13 ms, but lets a library bind to another `malloc` than ours. Highway's library
spends 3 to 5 ms of every start timing the clock, and Debian has no static one to leave that out of.
