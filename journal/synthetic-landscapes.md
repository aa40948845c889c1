# Synthetic landscapes

Every speed figure of ours is measured on synthetic maps, so a map that is easier than real land
would make them all false. [docs/guide/synth.md](../docs/guide/synth.md) has the final comparison. Timings here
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
  short, with 15% more edge between them. I left it, and the manual says so.

## SIMD

The kernel is plain integer C++ that Highway compiles once for each target, so there is no second
version to keep identical. A test pins each preset's hash on every target. `continent` runs at 1,620 M
cells a second with AVX-512, 1,500 with AVX2 and 1,090 with x86-64's baseline. Small reads pay for
their margins and for setting up each level: 1,150 in squares of 256 cells, and 300 in squares of 64.
