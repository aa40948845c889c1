# Sums whose order cannot show

Floating-point sums depend on their order, so a result could have changed with the tiling or after a retry.
We round each patch's values once, to fixed point, and add integers. We also compute logarithms with our own code.
Every result is then the same to the last bit, on any processor and any number of workers.

## The problem

A result must be identical to the last bit however the job was tiled, scheduled or retried. Counts are
easy. But SHAPE, FRAC, PARA, COHESION and PAFRAC add up logarithms, roots and ratios of a billion
patches, and floating-point addition depends on its order. A standard deviation also subtracts two
nearly equal sums, which in doubles can leave nothing, or less.

## Options

These were weighed on paper, from the sizes involved. Only the chosen one was built.

| Option | For | Against |
|---|---|---|
| Doubles, added in a fixed tree | Simple. | The tree follows the tiling, so `--tile` would show. |
| A count for each distinct (class, cells, faces), evaluated once at the end | Exact, and gives medians. | Nearly every patch over a few hundred cells is distinct, so the table grows with the map's area and all of it travels to the root. |
| An exact accumulator for doubles | No rounding at all. | Hundreds of bytes for each of some twenty sums a class, and squares need twice the width. |
| **Round each patch's measure once, to fixed point, and add integers** | A few hundred bytes a class, whatever the map. | Each measure needs a scale, and there are no medians. |

Fixed point is the default. [Medians](medians.md) have histograms beside it, and only `verify` keeps the table of counts.

## The scales

- Indices, logarithms and roots keep 40 binary places, about 12 decimals. FRAGSTATS prints four.
- One scale did not do for PARA. An ocean has a millionth of a face for each cell, so 40 places
  would leave its class's mean six good digits. It is at most 4, so it gets 60.
- FRAC divides by ln(area in m²), which is zero at one m² and tiny beside it: a hundred cells of
  0.1 m are 1.0000000000000002 m², and would give 10^15. Within 10^-5 of zero it is 1, as in FRAGSTATS,
  which also bounds it to fit 64 bits.
- Squares need up to 170 bits. `WideSum` keeps the two halves of each product in a 128-bit sum
  each, so no carry passes between them. n Σx² - (Σx)² is then taken in 512 bits, and rounded once.
  Equal patches have a deviation of exactly zero, and PAFRAC is `null` exactly when it should be.

## Bounds for a planet

A planet at 10 m has about 2⁴³ cells, and so at most 2⁴³ patches and 2⁴⁵ faces. In degrees, `GroundUnits` are chosen so that all areas, and all lengths,
add up to less than 2⁹⁴ on any map. A plain sum holds 2¹²⁷, and a `WideSum` 2¹⁹¹. The table gives powers of two.

| What | One value | Sum | Squares | Weighted by area |
|---|--:|--:|--:|--:|
| Patches, cells, faces and cores, in 64 bits | | 45 | | |
| Area, core area and perimeter in degrees | 94 | 94 | 188 | 188 |
| Perimeter on oblong cells, whose scale follows the landscape's size | 62 | 62 | 124 | 105 |
| PARA, SHAPE, FRAC and CAI | 63 | 106 | 169 | 157 |
| The logarithms of PAFRAC | 47 | 90 | 137 | |
| Faces times the root of the cells, for COHESION | 107 | 107 | | |
| Each cell's size times its patch's, for `mesh_cbc` | | | 188 | |
| Any measure, once [huge values](bugs/metrics/n9-prox-overflow.md) are shifted | 72 | 115 | 187 | 166 |
| Within one patch: sizes times positions, for the centroid | | 119 | | |
| Within one patch: lengths times weights, for ECON (unsigned) | | 127 | | |
| Within one patch: distances times sizes, for GYRATE | | | | 156 |
| Within one patch: the terms of PROX and SIMI | 121 | 125 | | |

The last row is a ceiling that the code enforces: a `prox` that reaches it is `null`, with a warning. COHESION is `null` for a patch of 2⁴⁸ cells, whose root
would not fit. The digest wraps round on purpose. `PlanetSums.*` fill the sums over patches to a planet's size, and compare them with doubles.

## The machine must not show either

glibc chooses among versions of `log` by processor, with and without fused multiply-add, and
promises no equal rounding. A cluster of mixed machines could then disagree with a laptop. So
`portable_log` uses only addition, multiplication and division, which IEEE 754 fixes, and the build
forbids the compiler to fuse them. It stays within four last places of glibc's in 200,000 trials.

## What it costs

Measuring one outline is two logarithms, a root and some forty multiplications. Most patches repeat a
small outline, so repeats are counted first and measured once.

The first version counted them in a direct-mapped cache of 8,192 entries. That hid behind the labeling
of cells, but not behind a graph, which is twenty times faster. It became a plain 128 x 128 table for
each class, indexed by cells and half the perimeter, with no compare and no eviction. Measuring was
then about 12% of `run` from graphs (`perf`, 3 G cells of `continent`, three pairs of classes merged).

On a cluster it was 34%, because every small leaf empties tables of its own, and one measure is a long
chain of dependent steps. Measuring 256 outlines side by side in vectors, to the same bits, brought it
to about 20%. The first attempt at that counted each repeated outline `times` squared. The check that
cells are conserved failed the job, and no number came out.

A wrong guess: since a graph's patches are sorted by size, long stretches hit one counter, and I
expected that chain of additions to be the bottleneck. Counting the commonest bin with vectors
changed nothing (4-way jobs: 117 against 116 ms, 106 against 107, on a quiet EPYC core), so it went.
It came back later, [with other changes to that loop](graph-census.md).

## How it is checked

Property tests compare whole `Totals`, not rounded metrics, across tile sizes, threads and SIMD targets.
An independent NumPy oracle checks each formula, and FRAGSTATS's Augusta tables match to their four
decimals. One test doubles a set of totals 34 times, to pass 2^32 patches.
