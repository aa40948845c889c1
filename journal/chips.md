# Chips: graphs for the inside of a region

A census by region had to label every cell, because the index of a whole pack does not say where its patches lie.
An import now also indexes squares of 64 x 64 cells, so only the squares on a region's border need their cells.
3,000 districts became three times as cheap, but still cost 6 to 11 plain censuses, where we aimed at 3.

The map is the synthetic continent of 3 G cells, and the jobs are those of `bench/regions.py`, in
processor seconds on 8 threads. *EPYC* is a 32-core VM without AVX-512 that ran nothing else. *Xeon* is a
shared 32-core VM at a load of 15 to 45, where one job's time varies by a quarter.

## The problem

3,000 districts cost 26 plain censuses ([regions](regions.md)). No district holds a whole pack, and a pack's
graph cannot say where its nodes lie, so every cell was decoded and scanned. Yet the borders
are only some 7 million faces long.

## The options

Only the last was built. The other figures are estimates from the profile, for the Xeon.

| | First job | Later jobs | Price |
|---|--:|--:|---|
| As it was | 9 | 9 | |
| Cheaper cells: [runs](stored-form.md) in place of zstd, and a faster report | 4.5 | 4.5 | Every cell is still visited. |
| A box for each node of the pack's graph | | | Dropped unreckoned: the few large patches hold most cells, and every border cuts them. |
| A graph for each region, built by the first job and kept | 25 | 1.1 | Nothing for new polygons. Objects that belong to both a map and a set. |
| Chips: graphs of 64 x 64 cells, built at import | 2.2 | 2.2 | Twice the stored bytes. |

The graph for each region was the tempting one. But take out of today's profile all that it would
replace, and 41% is left: reading and checking the polygons, 21,601 tallies, and 31 MB of results. That
is five plain censuses, so it would miss the target too, and it would repay its first job only after some seventeen.

With chips of 64, about a seventh of the map lies in one that a border cuts. With 32 it would be half
that, but there would be twice the seams and four times the chips, and we reckoned that even. A row of 64
is also one machine word. We built no other size.

## How it works

A chip that lies within the region gives its nodes, and the links between classes that the job merges.
One that the border cuts is unpacked from its runs, masked and scanned. Neighbours are joined by walking their rims,
so no links between chips are stored. What comes out is an ordinary summary: the merge, the cluster and the
patch table did not change. A map in degrees stores only what each sum differs by from a chip with rows of one size.

c715bbd "chips: graphs of 64 x 64 cells, so that only a region's border needs cells", and 07171d8 "packed,
census: an import stores each pack's chips, and regions are counted from them".

## What it gave

EPYC, five runs of each commit in turns: the median, and the best and worst. After is e351848, which also has
a faster tally and scan; the row "from cells" shows what those and the new report give without chips.

| | Before, 7081919 | After |
|---|--:|--:|
| Plain | 0.47 (0.44-0.54) | 0.30 (0.27-0.31) |
| Plain, regrouped | | 0.50 (0.45-0.54) |
| 3,000 districts | 10.8 (9.6-12.1) | 3.39 (3.01-3.84) |
| The same, regrouped | | 2.98 (2.88-3.13) |
| The same, from cells | | 8.62 (8.07-9.31) |
| 6 provinces | 3.57 (3.20-4.02) | 0.98 (0.84-1.08) |
| A grid of 1,000 cells | 10.5 (8.4-11.1) | 2.76 (2.53-3.00) |
| A grid of 1,024, which cuts no chip | | 1.80 (1.62-1.93) |
| 100 plots | 0.41 (0.32-0.47) | 0.12 (0.11-0.15) |
| 100,000 plots | 10.3 (9.0-11.0) | 5.12 (4.82-6.17) |

An earlier race, on b41608a and a faster EPYC, gave 8.8 and 3.4 for the districts. Its ratio of 6.3 looked
better only because the tally of that hour was slow without AVX-512, and so was the plain census.

On a cluster of 8 workers on the Xeon, the districts took 2.64 core-seconds (2.62-2.92) and 0.58 s, against
6.55 and 1.15 s without chips. The plain census took 0.18, so there the ratio is 14.

Real maps gain 1.8 to 3.4 times, and dense land least. A grid of 1,000 cells, on one
thread of the Xeon, medians of five:

| | From cells | From chips | Cells + graphs + chips, MB |
|---|--:|--:|--:|
| Ecuador | 0.090 | 0.039 | 2.1 + 2.4 + 5.4 |
| Rhode Island | 0.092 | 0.052 | 2.1 + 8.4 + 10.5 |
| São Tomé, in degrees | 0.052 | 0.015 | 0.26 + 0.40 + 0.96 |

**The plain census did not slow.** With only the commits of this page on 708ffb6, it took 0.1904 s
against 0.1911, and regrouped 0.3386 against 0.3380 (Xeon, one thread, medians of 61 in turns). Callgrind counts 0.6% more instructions.

**The import pays.** The continent takes 1,111 MB instead of 502, and with its synthesis 57 to 60
core-seconds instead of 41 to 42 (EPYC, b41608a). So `--no-chips` leaves them out. They are the default because
regions are part of the main job, and a map gets them later only by being imported again.

The districts equal `verify`'s, 8-way and regrouped 4-way, and so does the grid on each real map.

## Where the time goes now

| Districts, on the Xeon | |
|---|--:|
| Unpacking and scanning the cut chips, once for each side | 23% |
| Seams, the union-find over the pieces, and sorting patches by class | 17% |
| Reading, checking and expanding the other chips | 13% |
| Masks | 6% |
| Tallies and merges | 12% |
| Metrics and their text | 11% |
| GDAL: loading it, reading the polygons and checking them | 4% |
| The allocator, copying and page faults | 14% |

No part is large. Even the grid that cuts no chip costs six plain censuses.

## Smaller steps, and wrong guesses

- Chips first gave 3.6 s on the Xeon, where we had reckoned 2.2. It took these steps and a cheaper tally to reach 2.4.
- We had thought the report cheap, since four metrics saved only 4%. Beside chips, building and printing its
  tree of JSON values was 4% of the job, not counting the allocator. 9039118 "census: write results as text, with no tree of values between".
- One loop over a cut chip's segments, doing every kind of work for each, was 21% of the job. Lists made
  with masks, as in [the kernel](kernel.md), made it 17% (8e88f59), and keeping the rare joins as rows of bits took
  2 to 12% off that (0a8e4d8).
- Copying a rim of six runs with `memcpy` took a sixth of the time to expand a chip. It now copies all 128 bytes.
- Putting each class's large patches first helped the tally (010d49d), until the tally learned to find them
  itself, and it was taken out again (1537c13).
- We expected six or seven plain censuses. The plain census then became a third faster.

Left untried: storing 8-way patches as the nodes, which would spare a third of the pieces; scanning a
cut chip once for both its sides; and chips for the rim of a window.

## Each kind of region, measured

On the synthetic continent of 3 billion cells (`bench/regions.py` on e351848, 8 threads of a
32-core EPYC VM, medians of 5):

| job | core seconds | worst | wait, s | peak MB | result MB |
|---|--:|--:|--:|--:|--:|
| plain, from graphs | 0.30 | 0.31 | 0.07 | ≤ 132 | 0.1 |
| plain, regrouped | 0.50 | 0.54 | 0.09 | ≤ 132 | 0.1 |
| plain, from cells | 5.99 | 6.14 | 0.79 | ≤ 132 | 0.1 |
| 6 provinces | 0.98 | 1.08 | 0.24 | 229 | 0.3 |
| 3,000 districts | 3.39 | 3.84 | 0.68 | 234 | 31.4 |
| 3,000 districts, 4 metrics | 3.10 | 3.31 | 0.63 | 187 | 5.1 |
| 3,000 districts, regrouped | 2.98 | 3.13 | 0.59 | 215 | 22.8 |
| 3,000 districts, from cells | 8.62 | 9.31 | 1.43 | 492 | 31.4 |
| grid of 1,000 cells | 2.76 | 3.00 | 0.48 | 174 | 29.8 |
| grid of 1,024 cells | 1.80 | 1.93 | 0.32 | 163 | 29.7 |
| grid of 4,096 cells | 0.36 | 0.42 | 0.09 | ≤ 132 | 2.4 |
| 100 plots | 0.12 | 0.15 | 0.09 | ≤ 132 | 1.0 |
| 100,000 plots | 5.12 | 6.17 | 1.65 | 446 | 103.5 |
