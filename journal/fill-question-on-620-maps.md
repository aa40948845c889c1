# The question about fill, on 620 independent maps

The independent test of the fixes to inputs counted how often the question is wrong: a sound map that is refused, or a padded one that is counted.

| | Maps | 7bab56d9 | 6f179e1d | 05536420 |
|---|--:|--:|--:|--:|
| Parts of real maps | 168 | 0 | 0 | 0 |
| Drawn maps | 54 | 0 | 1 | 1 |
| Islands and coasts, in a product's sea | 42 | 0 | 0 | 0 |
| Islands, in codes of their own | 18 | 0 | 0 | 9 |
| Coasts, in codes of their own | 18 | 0 | 0 | 0 |
| Islands in a sea of 0 | 15 | 12 | 12 | 12 |
| Coasts of a sea of 0 | 15 | 4 | 4 | 4 |
| **Sound, but refused** | **330** | **16** | **17** | **26** |
| Of those, continuous | 30 | 7 | 8 | 8 |
| Clips that were cropped | 58 | 22 | 4 | 4 |
| Clips that were not | 58 | 22 | 18 | 9 |
| Rotated scenes | 58 | 22 | 4 | 4 |
| Frames | 58 | 23 | 17 | 9 |
| Padding on one side | 58 | 27 | 21 | 21 |
| **Padded, but counted** | **290** | **116** | **64** | **47** |
| Of those, continuous | 90 | 23 | 3 | 3 |

## What is wrong

Since 6f179e1d, 17 more padded maps are caught, and 9 more sound ones are refused. Those are all the islands whose sea leaves a gap, such as 5 round 1, 2 and 3.
The drawn map is an NDVI that was clamped at -0.2, a value that is then said to lie round its rim.

Of the 47 misses, 21 are padded on one side. Eight each have 0 round a mask of 0 and 1, 3 round 0 to 2, and 17 or 44 round 1 to 3. One has 200 round a part of WorldCover, and one 0 round tree cover.
Outside this set, 200 round a disc of 20, 30, 40 and 50 was caught by 6f179e1d, and 05536420 took it for Copernicus's sea. That sea has since needed one of its forests beside it.

## Method

Each map is a GeoTIFF, given to `run` with no legend. Continuous ones get a threshold. Every refusal offered `--fill`, and for a padded map it named the true value.
Maps have 120 x 160, 300 x 400 or 600 x 700 cells, so the largest are sampled. Parts of real maps also have 30 x 30, and are no larger than their source. NumPy's seed was 9.

- **Real:** 24 random parts with two classes or more, from each of WorldCover (Ecuador, São Tomé), NLCD (Rhode Island, Augusta), CORINE, Plum Island and the forest in degrees.
- **Drawn:** smoothed noise, as six sets of classes, as tree cover, as heights and as NDVI.
- **Islands and coasts:** real or drawn land in a wavy outline, with no lakes added.
- **Padded:** each pair below, in five shapes and two sizes.

| Land | Padding |
|---|---|
| WorldCover | 0, 200, 255 |
| NLCD | 0, 127 |
| CORINE | 0, 48, 128 |
| 0 and 1 | 0, 3, 255 |
| 0 to 2 | 3, 15 |
| 1 to 3 | 0, 9, 17, 44, 99 |
| 0 to 8 | 15, 255 |
| Tree cover | 0, 200, 255 |
| Heights | 0, -9999, -32768 |
| NDVI | 0, -1, -9999 |

The set was made after reading the rules, and holds cases on purpose that the manual says cannot be told apart. So it compares versions, and gives no rate for everyday use.

On 97 of these maps, and on two of 270 million cells, a cluster's import by URL gave the verdict of `run`.
