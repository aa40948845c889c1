# Regions in a second

Districts and grids spent most of their wait moving bytes through the one link of their control node, and little of it computing.
Results are now compressed, polygons are smaller and leave that node twice in place of three times, and leads merge as answers arrive.
On a small cluster with a slow link, districts fell from 1.47 s to 1.10 s and a grid from 1.43 s to 0.96 s. [The planet's page](planet.md) has the runs on 800 cores.

## The problem

On 800 cores, 3,000 districts took 1.4 to 1.7 s and a 10 km grid 1.0 to 1.5 s, although their work is 0.07 s of those cores. The target is 1 s.
Profiles on one machine [had not explained that](cut-packs.md#what-is-left). So we printed the time at each step, on VMs with a Ceph store. One TCP stream between two of them carried
85 MB/s. A map of only 1.2 G cells kept the computing short, while the polygons and the result had their full size.

| Districts, in ms | Before | Now |
|---|--:|--:|
| Receiving 21 MB of WKB | 240 | 210 |
| Parsing, checking, placing and encoding | 100 | 75 |
| Storing the job's polygons | 240, for 15 MB | 105, for 9 MB |
| Storing each lead's subset | 190 | 100 |
| Storing the result's outlines, beside the parts | 300 | 80, within the store |
| The root's merge, after its last part | 110 | 10 to 20 |
| From there to the first request for the result | 60 | 45 |

The two columns are from two sets of machines of the same kind, and the first had more leaves. The next table compares like with like.

## What changed

**A shared vertex is written once.** Neighbours have the same border, so the second one refers to the first, usually in one byte. zstd had
[saved as much](many-polygons.md#options), but at 100 MB/s. This serves the job's object, the leads' subsets and the leaves' tasks alike. Polygons that share no border grow by a sixteenth.

**The job's polygons are stored in slices,** several at a time, and **the store itself copies them** to the result's folder. That leaves no format of its own for outlines.

**Leads merge as their answers arrive,** as they already did for a plain census. They had waited for all, so that every attempt would store the same parts.
But a part is named by its checksum, so attempts that differ cannot harm each other. If the store is away, the lead falls back on the merge that it can repeat.

**Open regions send less.** With over 100 regions no histogram and no list of largest patches is shown, and a fine grid shows no metric of shape. Those sums are now blanked
before they are sent. A grid's largest answer fell from 373 to 268 KB.

**Results are compressed** if the client accepts it. The control node does that, on up to eight threads, and we raced two codings on the grid's 59 MB:

| | MB | Compressing, core-s | Decompressing, s | Download, s |
|---|--:|--:|--:|--:|
| None | 59 | | | 0.74 |
| gzip, level 1 | 14.7 | 0.53 | 0.15 to 0.2 | 0.45 |
| zstd, level 1 | 10.8 | 0.18 | 0.06 | 0.29 |

We kept both. zstd is better in every column, and the command line and R take it. But Python before 3.14 needs a further package for it, and browsers ask for it only over
HTTPS, so those get gzip. We tried curl, Chromium, R and Python on a stream of each. On one machine, where the network costs nothing, compressing only adds these core-seconds.

**Smaller steps.** Admission keeps what it needs of a map's manifest, and loads GDAL while the first job's polygons are still arriving. Polygons in another CRS are moved on several
threads, which took 0.06 s off the acknowledgement of districts in degrees. Those still take about 0.1 s longer than districts in the map's own CRS, which are what the benchmark sends.

## Measured

One control node and two workers of 8 cores each, a store and a client of 4. The versions took turns, three times two jobs of each kind, and gave the same answers. These are
medians, with the least and most wait. The new version has the changes to scheduling of the same day too.

| | Submitting | Computing | Downloading | Wait, s | The first job |
|---|--:|--:|--:|--:|--:|
| Districts as text, before; three jobs, not in turns | 0.79 | 0.66 | 0.18 | 1.67 (1.55-1.81) | |
| Districts as WKB, before | 0.55 | 0.72 | 0.16 | 1.47 (1.31-1.62) | 1.93 |
| **Now** | 0.41 | 0.56 | 0.11 | 1.10 (1.05-1.28) | 1.42 |
| A grid of 120,000 squares, before | 0.01 | 0.67 | 0.74 | 1.43 (1.35-1.51) | 2.00 |
| **Now** | 0.01 | 0.63 | 0.29 | 0.96 (0.92-1.02) | 1.43 |
| Now, with gzip; three jobs | 0.02 | 0.62 | 0.45 | 1.13 (1.13-1.15) | |

**The benchmark changed too.** `bench/day.py` had sent coordinates as text, which the command line, Python and R do not. It now sends WKB and accepts zstd, as the command line does.
The first two rows show that this alone is worth 0.2 s here, which is no gain for any user. Neither then nor now is making the request or parsing the result timed.

## Countries on the planet

A trace on 800 cores showed that half of the last leaves were open sea. They took a millisecond in a habitat job, and half a second by countries. Each has thousands of packs,
and we drew a mask for each. Where the map is uniform, masks are now drawn for 32 packs side by side, and no-data is not labeled at all. For `run`, 200 countries on a blank planet fell from 30 core-seconds to 7.
The other late leaves were cities, which are late in every job.

## Not built

| Option | Why not |
|---|---|
| Compressing the result once, on the workers | They finish regions by place, and the result lists them in the user's order. A leaf has only about eight squares in a row, and so few compress poorly. |
| Compressed requests | zstd makes the 21 MB of WKB 15, in 0.07 s, and gzip 14 in 0.5 s. That saves 0.07 s on this link, so it pays only on much slower ones. |
| Leads that read their polygons from the job's own objects | It would save the 0.1 s of storing subsets. But cuts made at admission are not the plan's, so by our estimate the leads would read three to five times the bytes. |
| Merging on several threads at the root | Merging early left it 10 to 20 ms for districts and about 40 for a grid, and needed no memory meter for further threads. |

## Wrong guesses

- Our first writer of shared vertices had one table for a million of them, on one thread. It took 50 to 100 ms, which was all that the smaller object saved.
  Groups of 100,000 vertices, on several threads, take 15 ms.
- We suspected the masks over the sea at the start, and dropped the idea when a profile of a small planet gave them 4%. But that small share falls on very few leaves, as the sea counts for nothing in the plan. Only the list of the last leaves showed it.

## What is left

Receiving the request is now the longest step for districts. A named set of regions spares the upload, but is read from the store and parsed again for each job.
A grid's parts pass through the control node twice, and those that lie on two pages are read twice.
