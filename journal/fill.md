# Fill, and background

A clipped map that does not declare its padding gave wrong shares, with a warning at best.
Now a sample of the map decides whether a value lies round the other cells, and the map is then refused until `--fill` answers.
[The rim and the hull](#the-rim-and-the-hull) is today's rule. The sections before it tell of the two that it replaced.
Background is labeled like a class and taken out at the end, so it needed no change to the labelers, the indexes or the merge.

## The problem

A MapBiomas export gave 10.5% forest for a published 22%. [The warning](bugs/reading/k20-zeros-round-a-clip.md) needed zeros in the upper
left corner, 50 cells a side, and no declared no-data value. Its fallback was off under a reclass. It knew nothing of 255 or -9999,
and a warning beside a wrong number still leaves the wrong number in a script's table.

## The rule

| Option | Why not, or why |
|---|---|
| Judge from the census's own patches | Exact and free, but a window, regions or a reclass do not have those patches. The verdict would depend on the job. |
| Read the whole rim, or the whole map, first | A small window of a remote map would cost as much as the map. |
| Leave such a value out unasked | An island in a sea of 0 looks the same. A wrong guess is another silent wrong number. |
| **A sample that depends on the cells alone** | Chosen. Nine squares of 64 cells, and up to 200 more only while a usual value on the rim is in doubt. |

Each square counts a value's faces on the rim, and its enclosed patches. That is local, so a small map is simply one square, and one rule serves every size.

We clipped random parts of three real maps (WorldCover, CORINE, NLCD) to the 100 counties of North Carolina and the 177 countries
of Natural Earth, with 0 outside. For needless questions, we renamed a random class of 150 unclipped parts to 0.

| Side, in cells | Clips not asked about, of 277 | Needless questions, of 150 |
|--:|--:|--:|
| 40 | 9 | 15 |
| 300 | 2 | 2 |
| 1,800 | 0 | 3 |

The misses have holes, next to no land, or 3% of fill. Most needless questions are about a class that covers over half of the part,
and surrounds the others as a sea does.

What went wrong on the way:

- "The other classes meet each other more than they meet 0" keeps scattered fields from being asked about. By itself it missed
  about 20 small clips of even land. It now also needs fewer such faces than the patches could have.
- With 4-way patches, a bay that is open only at a corner counted as a hole, and Canada was missed. With 8-way patches alone, a class with half of the
  cells percolates, has no enclosed patch, and was asked about. Both are counted now.
- Two values were never asked about at first, which missed 30 plots that hold a single class. Now only masks are exempt.
- A disc of 9 cells holds under half of the rim, so all four corners are evidence too.
- Reading maps of up to a million cells whole cost 30 ms where they held a 0. The limit is now a quarter of that.

A sample cannot find a few scattered cells. So the values that are never a class, such as -9999, are also looked for in whatever
the job reads, by one `memchr` where the palette has the value. A cluster's import looks in the list of classes that it has made.

**Cost.** Processor time of a whole run on one thread, median of 9 in turns with `--fill none`, which takes no sample, on a busy machine:
198 ms against 203 on 20 million cells of WorldCover, 233 against 228 on NLCD, and 149 against 159 with a true class 0. That is below the noise.
A window of a remote map pays with nine more requests. Sampling only when the window holds a usual value would save them, but the verdict would then depend on the window.

## A legend's codes for no-data

Those are known, so they are left out without a question, as rules of the job's reclass (`Reclass::of_legend`). That works on imported
maps too, and reads nothing. A declared no-data value that the legend calls a class cannot be settled so: the same 0 may hide clouds. It is refused.

## Background

| Option | |
|---|---|
| Treat it as no-data, and count it apart | Each of three labelers would need its true area on a map in degrees, and a fold does not store that. No check would cover the count. |
| **A class of its own, below all others** | Chosen. It costs what a class costs, and the conservation of cells and faces covers it. |

It leaves the patches in five places: the filter of the tables, the digest, the medians, the labelled map, and `Landscape`, which turns faces towards it into boundary.
One test compares every metric and output with those for no-data. Which formulas take it into the landscape's area follows our reading
of FRAGSTATS's definitions; no output of FRAGSTATS with background was at hand to compare with. The other analyses have formulas of their own over cells, and refuse it.

## One rule for any value

Lists of values and of names missed fill in five more ways. Now each value has a *standing* among the others, and a *lie* on the map, and the further apart it stands the less its lie must show.
The standing is the chance of so wide a gap beside *n* others, (span / (span + gap))^(*n* − 1). For the next number of a count that is at least 1/e, for 15 beside 1, 2, 3 it is 2%, and it serves amounts too.
The ends of the types and runs of nines still count as suspects whatever their gap, since 255 beside codes up to 220 stands out in no other way.

We cut random parts of 40 to 1,000 cells a side from seven real maps. They kept their codes, were renumbered from 0 or 1, or were blurred into amounts. Half got padding of five shapes and 13 values.
The rule was tuned on two sets of 800, and this is a third from the same maps and the same generator, so it is no independent test.

| | Maps | Wrong before | Wrong now |
|---|--:|--:|--:|
| Padded classes, not asked about | 310 | 85 | 21 |
| Padded amounts, not asked about | 90 | 52 | 3 |
| Sound classes, asked about | 314 | 2 | 2 |
| Sound amounts, asked about | 86 | 10 | 10 |

The sound amounts that are asked about are percentages with wide stretches of 0 on the rim, as before.
These figures include the fixes of [I202](bugs/reading/i202-fill-within-the-range.md) and [I213](bugs/reading/i213-seas-with-a-late-code.md).

What went wrong on the way: asking about a far 255 wherever it lies, beside any codes, refused scattered codes such as 0, 7, 20, 255. And on a mosaic of the world with one small tile,
every value was "missed by the sample", which had counted as a sign of clouds.

**Cost.** Processor time on one thread, five runs in turns on a busy machine, before and after: 131 to 185 ms and 132 to 181 on 20 million cells of WorldCover, and 146 to 203 and 146 to 208 on NLCD.
A threshold on 16 million random floats took 421 to 576 ms, and now takes 479 to 767, for the tally of their values.

## The rim and the hull

The rule of standing and lie trusted a value that looks like a class. So it counted 0 round a mask of 0 and 1, and 3 round 0, 1 and 2 (I226), and half of all the clips below.
It also named products that a map did not follow. No rule can be both silent and right, because a clip and an island can be the same file. So the new one looks at the shape first, and asks when in doubt.

`bench/fill_rule.py` cuts random crops of 80 to 1,080 cells a side from real maps. A crop keeps its codes, or its classes go at random into three groups or a mask. It is tried as it is, and padded outside one of 11 shapes.
A clip counts as missed unless the question names its padding.

### The options

These were tried in NumPy on 1,280 crops of four maps (Augusta, Ecuador, São Tomé and Plum Island), with the first six shapes.

| A value is asked about if | Clips missed | Sound crops asked about |
|---|--:|--:|
| It holds 4/5 of the rim, and the others' convex hull leaves out a tenth | 30% | 13.8% |
| That, or it holds a whole side | 8.6% | 22.7% |
| The hull leaves out a tenth, whatever the rim | 2.4% | 21.6% |
| The first, or none of its cells has others on all four sides | 7.6% | 14.4% |
| **The first, or the others end along a straight line** | **0.2%** | **14.2%** |

The plain test misses only margins, cut corners and thin frames, and no coast is as straight as those. We took the last two rows together, since the fourth sees ragged borders.

We then tried three maps and five shapes that had been kept apart (Rhode Island, CORINE and the forest in degrees). The rule **missed 21 of 298 clips**, and asked about 33 of 300 sound crops.
Seventeen misses were notches and ragged borders, most of them in a 0 that is a class too. So for 0 and other usual values, a hull that leaves out 15% is now enough, and so is a level edge within the hull.
An independent trial, on three further maps and real outlines, then found 25 misses in 400 clips, and 26 questions in 400 sound crops. In 19 misses, own codes such as 10, 20 and 30 happened to fit a product, which excused the padding.
Now only a product's water is excused, and the seas of MODIS and NALCMS no longer are, since 17 and 18 merely count on.

The final rule, on a new seed of all seven maps and all shapes, so no longer an independent test (`--seed 12 --crops 100`):

| | 0.4.0 | Now |
|---|--:|--:|
| Clips that were counted, of 698 | 373 | 12 |
| Clips that were refused, but for another value | 1 | 5 |
| Sound crops that were asked about, of 700 | 7 | 112 |
| Of those, in the map's own codes, of 175 | | 10 |

That is 16% of needless questions, where the aim was 10%. São Tomé gives 62 of them and CORINE 24, since their crops are often a few patches in a sea or in one matrix, which the plain test asks about too. The other five maps give 26 in 500.

### What went wrong on the way

- Any run of first cells along the hull counted as straight. Random blocks line up with the rim by chance, and so does a pattern. The value must now lie beyond that line.
- "Hardly occurs inland" is true of most classes in a map of 30 x 30 cells. It now needs 2,500 other cells, or half of the rim.
- With one other value, every gap was "far", so both classes of a mask got the looser test.
- Drawings of rectangles were exempt, but so were real clips with three or four patches. Only small ones still are.
- On a lattice, a blank square beside a mixed one looks straight, coast or not. So only an edge within a square counts, and it is found by halving.

We did not take the exact hull from the job's own reads. That is nearly free, but a window would see another hull, and the question would come at the end of a long import.

### Regions

Padding does no harm where no region holds it, so such a census waits with its question until the regions are placed. If there is one, the cells under the regions are read to see whether any has that value.
Where the value is a class too, regions always hold some. They then count as the clip's outline if they keep 99% of the other cells, and the value no longer pads what they keep.

### Cost

The old watch spent 13% of a GeoTIFF's census in finding which bytes each chunk holds. `bytes_in_use` now looks up a whole vector in the set of bytes met so far.
On a synthetic GeoTIFF of 268 million cells, one thread took 0.77 to 0.83 s of the processor before, and 0.62 to 0.72 s after, in five runs in turns on a busy machine. On Ecuador's 20 million cells both take 0.18 to 0.19 s.

## Missing tiles

[A second reading](second-reading-0.5.md#fill-on-other-maps) found that a mosaic's missing tile was counted (V807). It hardly changes the rim or the hull, and in a large map it lies between the sample's squares.
It also found padding of 10 round 10, 20 and 30, which fit WorldCover and were excused if they occurred inland. That excuse is gone.

### Where to look

| Option | Why not, or why |
|---|---|
| A lower threshold for level edges in the sample | Not built. Nine squares meet only 9 of 25 tiles. |
| More squares | Not built. On a map of 20 million cells, 81 squares touch most of its blocks again. |
| **The long runs of 256 to 511 rows and columns, from the job's own reads** | Chosen. It reads nothing twice but 16 x 16 cells of a suspect. A cluster's leaves send their runs with their packs. The question comes at the job's end, and a window sees only its own part. |

### What counts as a tile

The first try asked about one straight side that was eight times as long as the land's mean straight edge, its *grain*. It missed 30 of 240 mosaics and **asked about 66 more of 240 sound crops**: roads and fields are that straight.
So the side is grown into a rectangle, and each of its sides counts the cells where other values begin exactly there, less those just beyond.
We tried scores on 555 sound crops and 268 mosaics that the rim and the hull let pass, from four maps. Each had the threshold that asks about 6 of the sound ones.

| Score, over the grain | Mosaics missed |
|---|--:|
| The sum of the sides, weighed by the perimeter | 52 |
| Also weighed by the rectangle's share of the map | 37 |
| **Likewise, but the square of the sum of their roots** | **33** |

We took a threshold that asks about 11 and misses 31. No useful threshold missed fewer than 26, mostly tiles in land that is nearly all of their value.
Drawn discs then passed for tiles by their flat stretches, so a tile must be cut in both directions. That gives 9 and 33.

### The result

These are fresh draws of `bench/fill_rule.py` from all seven maps (`--seed 41 --crops 100`, and `--seed 42 --crops 50 --shapes mosaic`). It now has mosaics of 2 to 24 tiles across, and the codes 10, 20 and 30.
The score was tuned on four of those maps, so this is no independent test.

| | Before | Now |
|---|--:|--:|
| Clips of 12 shapes that were counted, of 700 | 107 | 20 |
| Of those, in the codes 10, 20 and 30, of 140 | 79 | 9 |
| Of those, ragged borders, of 49 | 12 | 10 |
| Mosaics that were counted, of 350 | 157 | 20 |
| Of those, with a fill that is no class, of 216 | 62 | 1 |
| Sound crops that were asked about, of 1,050 | 131 | 148 |
| Of those, without São Tomé, of 900 | 58 | 67 |

That is 2.9% of the clips and 14% of the sound crops, so **both aims are missed**. Two drafts missed 15 of 696 and 17 of 700 on other seeds. Half of the misses are ragged borders, which look like a coast.
A census of Ecuador's 20 million cells on one thread took 0.19 to 0.23 s of the processor before, and 0.19 to 0.22 s after, in five runs in turns on a busy machine.
