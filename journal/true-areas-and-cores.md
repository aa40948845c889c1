# True areas and core areas

True areas on maps in degrees, and core areas, both add sums to every patch, and neither may slow a plain census.
The patch record grew, and the extra work went into passes that a plain job skips. That job changed by under 1%.
Areas are true to a millionth on a global 10 m map, which took sums of 128 bits.

Both add sums to each patch, and neither may slow the plain census of a projected map by more than 3%.
Times are from one core of a 32-core Xeon VM with a load above 100, on a `typical` map of 268 million
cells, so the comparisons that matter are counts of instructions from callgrind, less start-up.

## Four more fields, and second passes

The sums could live in lists beside the patches, or in a template parameter. Either would have touched
every function that takes patches. I tried the plainest thing first: `Patch` grew from 40 to 72 bytes,
and all other work went into passes that a plain job skips. The scan and `graph/unite.cpp` are unchanged.

| Plain census, million instructions | Before | First version | Final |
|---|--:|--:|--:|
| from graphs | 204.3 | 210.1 (+2.8%) | 202.3 (−0.9%) |
| from graphs, three classes merged | 252.8 | 255.8 (+1.2%) | 252.3 (−0.2%) |
| from cells (an eighth of the map) | 782.3 | 786.8 (+0.6%) | 785.3 (+0.4%) |

I had feared the copies of the larger patch in merges. The largest single cost was elsewhere: tests of
the kind of map in `Ruler::measure`. Making that a template, and inlining its logarithms, paid for all
the rest. The median of nine alternating runs from graphs went from 33.7 to 33.3 ms.

On the wire, a patch announces further sums with a zero where none can otherwise stand. So a plain
patch has the same bytes as before, and a plain answer grows by three bytes in all.

## The area of a cell

The area between two parallels has a closed formula, but it subtracts nearly equal numbers. Against
50-digit arithmetic, the worst relative error over 2,000 rows of 10 m cells:

| | At 50°N | At the pole |
|---|--:|--:|
| closed formula in doubles | 5e-10 | 6e-5 |
| PROJ's geodesic polygon area | 6e-10 | 2e-2 |
| three-point quadrature, rounded to our unit | 2e-9 | 2e-10 |

So PROJ cannot judge 10 m cells at the pole, where one has 0.6 cm². The tests compare with it there on
cells of 0.01°. The quadrature needs only a cosine, which is a series of our own, as the C library's
differs between processors. That lets a manifest store five numbers and not a table: for WorldCover's
1.7 million rows the table would be 41 MB in every worker. Rows are weighed on first use.

## A global mosaic needs more than 64 bits

At first the unit gave the smallest cell 28 bits unless the map's total would pass 2⁶¹. A global 10 m mosaic
does pass it. I left that as an error of a square centimetre in a cell, but we had promised a millionth.

No choice of unit cures it. A cell at 84° N has 9 m² and the mosaic 4.8 x 10¹⁴, so a millionth needs 2^64.5.
A unit chosen for the window, or for what the mosaic holds, would make a graph depend on the job, and still
fail where one job meets both an ocean and a speck. A second sum of remainders would widen a patch just as much,
and leave means and ranges coarse. These were ruled out on paper.

So sums have 128 bits (b233a1c, "grid, metrics: add true areas and lengths in 128 bits, …"), but only between
tiles. The unit keeps any 4096 x 4096 cells under 2⁶³, so the scan, the graphs and the vector loops stay narrow. The
worst error of any patch of noise and stripes, against PROJ:

| Latitude | Area before | After | Perimeter before | After |
|---|--:|--:|--:|--:|
| 0° | 4.8e-7 | 3.3e-10 | 2.6e-6 | 2.3e-10 |
| 45° N | 1.7e-6 | 6.0e-10 | 3.8e-6 | 2.4e-10 |
| 84° N | 1.1e-5 | 4.3e-9 | 2.2e-5 | 1.3e-9 |
| 89.75° N, on a mosaic from pole to pole | 2.9e-4 | 3.7e-10 | 4.0e-4 | 4.3e-10 |
| The pole, likewise | 2.5 | 3.6e-7 | 9.5e-4 | 7.1e-10 |

The last two rows take their areas from PROJ's lengths. Perimeters were three times worse than I had
reported, since a thin level stripe is nearly all short faces. The unit of length now follows the shorter side.

`Patch` grew from 72 to 96 bytes. In millions of instructions, with about 32 of start-up that vary by 1:

| 268 M cells, one thread | Before | First version | Final |
|---|--:|--:|--:|
| plain, from graphs | 185.6 | 190.9 | 186.9 |
| the same, three classes merged | 221.2 | 223.7 | 221.3 |
| plain, from cells (an eighth of the map) | 564.0 | 567.8 | 565.9 |
| in degrees, from graphs | 756.4 | 765.1 | 720.0 |
| in degrees, from cells (an eighth) | 779.0 | 833.1 | 834.2 |

Again the larger patch was not the cost. It was the 192-bit sum of squares, for which GCC widened every term;
adding 128 bits and counting the carries mended that. The last row pays 7% for measuring patches one by one.

Trying the mosaic on a cluster found another fault. The import's plan took every pack for a full one, and cut
a map that held 90,000 cells into 139,000 tasks. Four workers had not finished them after seven minutes. With
blank packs priced as such it takes 1.8 s (70c1335, "cluster: cut an upload into tasks by what it holds, …").

## Graphs in degrees

True sums have sections of their own, which doubles a graph (32.5 to 65.6 MB). Storing differences
from cells times weight would be smaller. I left it, as reading them is about a sixth of the time.

The time goes into the tally. On a projected map most patches repeat an outline and are only counted,
but true areas differ from row to row, so each patch needs its two logarithms.

| | Projected | In degrees |
|---|--:|--:|
| from cells | 733 ms | 1,072 ms |
| from graphs, measuring patch by patch | 33 ms | 163 ms |
| from graphs, 256 patches at a time in vector code | 33 ms | 83 ms |

The vector loop inlines the very function that measures one patch, and a test holds each instruction
set to the plain labeler's bits. Exact medians lose the repeats too, hence their limit of 2²⁸ cells, which [was lifted later](medians.md).

## Counting cores across seams

Cores are labeled as the patches of a second map, by the same scan and merge. The hard part is the
number of cores in each patch. Each piece of a core adds one to its patch, and a merge takes one back for
each piece that it joins to another. Such a piece lies on the seam, so the two layers' rims say whose it
is, and no pointer from core to patch is stored or renumbered. Every answer is checked: the patches must
own to exactly the cores found. The reference counts another way, crediting each core once it is whole.

A margin of one cell around a stored block means decoding nine blocks, so a job with cores reads 4 x 4
blocks at a time, and decodes 36 for 16. It takes 2.5 s at depth 1 and 2.1 s at depth 10, against 0.73 s
without cores. I expected depth to cost. But wearing away one cell is 2% of the time, and deeper cores
are fewer; only at depth 100 does the time double. At depth 1 the two scans take 45%, and pasting
blocks together 14%.
