# Synthetic landscapes

Our largest benchmarks need maps of any size that are as hard to label as real ones.
`synth` refines a coarse grid again and again, so any rectangle can be computed alone and the ocean stays one patch.
We fitted it to three real maps, on sixteen measures of fragmentation.

Every speed figure of ours is measured on synthetic maps, so a map that is easier than real land
would make them all false. The final comparison is [at the end](#beside-real-maps). Timings here
are from one core of a 32-core Xeon VM that was shared with other work.

## The problem

Any rectangle of 120 billion cells must be computable alone, to the same bit everywhere, at 100
million cells a second or better. Patch sizes must follow a power law. And the ocean must be exactly
one 4-way patch, though nobody can look at the whole map to fill in its stray ponds.

## Refinement rather than noise

The usual way is to threshold fractal noise. I did not build it: a threshold cuts ponds off the sea
wherever the coast is rough, and I saw no local way to prevent that.

Instead a coarse grid is doubled again and again, each new point copying a neighbour, much as
block-world games zoom their biome maps. That gave three things at once:

- A point always touches the one it copies, so no patch ever splits. The sea is flooded from the rim
  on a chart of at most 16,384 points, and stays one patch by induction.
- Patches started with similar chances at every level have a power law with an exponent near 2.
- A rectangle whose ancestors are all sea is all sea, so `uniform_code` is a proof and not a guess.

It is byte arithmetic, with one-third extra for the coarser levels. The first version made 2,270 M
cells a second of `continent`, but its land was far too smooth (next table). The final one makes 1,600.

## Fitting

I fitted the chances by damped Gauss-Newton, with a throwaway script, against 15 measures of each of
three real maps: density, edge, α, compression, 8-way ratio, neighbours, labels per patch and eight
size bins. The misfit is the weighted sum of squared log ratios.

| Version | Misfit | What stood out |
|---|--:|---|
| Guessed chances; a patch starts as one point; borders follow the majority of four more points | not fitted | `typical`: run 64.5 for 12.0, one-cell patches 65% for 32%, 8-way ratio 0.98 for 0.83 |
| A patch starts as any part of a 2 x 2 square | 6.5 | `dense`: 8-way ratio 0.86 for 0.74 |
| Some patches are strays, which copy a neighbour's class | 4.4 | That ratio 0.80. The fit ignored the majority 78-91% of the time |
| No majority on borders (kept) | 4.2 | As good, with a simpler kernel |
| No majority for a square's middle point either; strays at the finest level only | 4.9 | `typical`: 1.88 labels per patch for 1.43 |

The last row's targets and sample sizes differ a little from the others'. I put the middle's majority
back, which brought the labels to 1.58, added the share of mixed blocks as a sixteenth measure,
fitted again, and made the last few per cent of adjustment by hand.

## Wrong guesses

- **That borders would need smoothing.** I wrote the majority vote first. It keeps a lone point from
  growing, hence the 65% of one-cell patches, and the fit all but switched it off.
- **That run length and density would pin the texture down.** The version with 1.88 labels per patch
  matched density and edge within 3%, yet would have given a labeller 31% more labels to make.
- **That a small continent speaks for a large one.** At 4000 x 3000 it had about the right run, 12.8.
  At 64,000 x 48,000 it had 12% too little edge, the flattering direction: roads, rivers and coasts
  matter less as the map grows. I shrank the deserts and roughened the countryside until the large
  map was within 5%. Small maps now have about 9% too many patches instead.
- **That any rows are a fair sample.** Every 48th row gave a mean run of 16.3 where the edge count
  implied about 13.5. Rows that lie on the coarse lattice have up to 19% fewer runs, and tile seams
  lie on that lattice too. But the row before a seam is busier than average, so the pair is only 4%
  short, with 15% more edge between them. I left it.

## SIMD

The kernel is plain integer C++ that Highway compiles once for each target, so there is no second
version to keep identical. A test pins each preset's hash on every target. `continent` runs at 1,620 M
cells a second with AVX-512, 1,500 with AVX2 and 1,090 with x86-64's baseline. Small reads pay for
their margins and for setting up each level: 1,150 in squares of 256 cells, and 300 in squares of 64.

## Beside real maps

Each real map, in bold, is followed by the presets that imitate it. Ecuador (near Cayambe) and São
Tomé are ESA WorldCover at 10 m; Rhode Island is NLCD at 30 m. The synthetic maps are 8000 x 6000 with
seed 1, and `continent` is measured without its ocean. Its cities and deserts are made of the land of
`dense` and `sparse`. Patches are 4-way. To repeat the measurements, with any real maps that you have:

```
bench/landscape_table.py --size 8000x6000 --seed 1 [REAL.tif ...]
```

| Land | Mean run, cells | Patches per million cells | One-cell patches | α | Edge faces per cell | zstd-3, bits per cell |
|---|--:|--:|--:|--:|--:|--:|
| **Ecuador** | 12.0 | 7,673 | 32% | 1.90 | 0.163 | 0.78 |
| `continent` | 12.2 | 8,215 | 28% | 1.87 | 0.163 | 0.82 |
| `typical` | 12.0 | 7,665 | 29% | 1.93 | 0.166 | 0.84 |
| **Rhode Island** | 5.1 | 35,063 | 19% | 2.04 | 0.383 | 1.51 |
| `dense` | 5.4 | 36,922 | 21% | 2.05 | 0.371 | 1.57 |
| **São Tomé** | 114.0 | 748 | 31% | 1.96 | 0.016 | 0.10 |
| `sparse` | 123.7 | 737 | 29% | 2.00 | 0.016 | 0.10 |

α is the exponent of the power law of patch sizes, from 100 cells up. Compression is in tiles of
256 x 256.

A labeller's speed depends on more than those. *Labels* counts the runs that touch none of their class
in the row above, each of which starts a union-find entry. *Mixed blocks* are the squares of 16 x 16
cells that hold more than one class.

| Land | 8-way / 4-way patches | Neighbours per patch | Labels per patch | Mixed blocks | Classes | Classes over 1% |
|---|--:|--:|--:|--:|--:|--:|
| **Ecuador** | 0.83 | 3.10 | 1.43 | 82% | 9 | 6 |
| `continent` | 0.80 | 3.54 | 1.54 | 79% | 10 | 7 |
| `typical` | 0.80 | 3.19 | 1.61 | 84% | 10 | 5 |
| **Rhode Island** | 0.74 | 4.71 | 1.27 | 79% | 15 | 11 |
| `dense` | 0.79 | 4.74 | 1.22 | 86% | 9 | 9 |
| **São Tomé** | 0.89 | 2.45 | 1.34 | 15% | 9 | 3 |
| `sparse` | 0.86 | 2.92 | 1.50 | 17% | 6 | 3 |

The share of patches of each size, in cells:

| Land | 1 cell | 2-3 | 4-15 | 16-63 | 64-255 | 256-1,023 | 1,024-4,095 | More |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| **Ecuador** | 31.84% | 17.94% | 25.88% | 15.16% | 6.41% | 1.99% | 0.58% | 0.19% |
| `continent` | 27.60% | 21.77% | 25.45% | 15.46% | 6.76% | 2.06% | 0.55% | 0.35% |
| `typical` | 29.24% | 21.99% | 21.90% | 16.19% | 7.61% | 2.28% | 0.50% | 0.28% |
| **Rhode Island** | 19.09% | 31.05% | 32.23% | 13.11% | 3.43% | 0.83% | 0.21% | 0.04% |
| `dense` | 21.16% | 20.90% | 41.18% | 13.01% | 2.82% | 0.73% | 0.16% | 0.04% |
| **São Tomé** | 31.43% | 18.72% | 27.49% | 15.42% | 5.14% | 1.35% | 0.32% | 0.14% |
| `sparse` | 29.01% | 25.40% | 18.37% | 16.67% | 7.88% | 1.84% | 0.67% | 0.14% |

## Other seeds and sizes

The least and the most over seeds 1 to 100 at 4000 x 3000. Larger maps vary less.

| Preset | Mean run, cells | Patches per million cells | One-cell patches | α |
|---|--:|--:|--:|--:|
| `continent` | 11.3-12.3 | 7,941-8,958 | 27-28% | 1.81-1.85 |
| `typical` | 11.6-12.7 | 7,028-8,127 | 29-30% | 1.90-1.94 |
| `dense` | 5.2-5.6 | 35,179-38,351 | 21% | 2.03-2.08 |
| `sparse` | 112-132 | 676-780 | 27-30% | 1.91-2.10 |

In all 100 continents the ocean was one patch, of 29.7 to 29.9% of the map. At 64,000 x 48,000 the
land has 7,914 patches per million cells, α is 1.94, and the mean run in 2,000 random rows is 12.8
cells. At 400,000 x 300,000 that run is 12.9.

## Where it differs from real land

- Patches are ragged blobs. There are no hedges, ravines, streets or square fields, and no direction
  is preferred.
- Each kind of land is the same everywhere beyond a few hundred cells. São Tomé is half empty sea,
  while `sparse` spreads its patches evenly. Tiles differ in cost mostly from zone to zone.
- `dense` has 9 classes to Rhode Island's 15, and fewer patches that join at corners.
- Land grows on a lattice, so rows and columns differ by up to 20% in their number of runs, in a
  pattern of powers of two. Sample rows at random, not at an even step. The two rows beside a seam of
  128-cell tiles together have 4% fewer runs than average, and 15% more edge between them.
- Rivers run from west to east and have no tributaries. They cut the roads, as do bays.

## Speed

Millions of cells a second on one core, into memory, in squares of 1024 x 1024 spread over a map of
400,000 x 300,000. The machine was a 32-core Xeon VM with AVX-512, shared with other work. The figures are of
29fadf4, and `bench/` has no script for them.

| `continent` | `typical` | `dense` | `sparse` | `ocean` | `checkerboard` | `spiral` | `percolation` |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,600 | 1,150 | 650 | 2,800 | 31,000 | 1,450 | 1,100 | 640 |

Writing a GeoTIFF costs more than that: a `continent` of 3 billion cells took 27 core-seconds and
227 MB.
