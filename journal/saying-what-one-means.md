# Ranges, thresholds and metres

A reclass has ranges and a rule for all others, and a job may give its window in coordinates and its lengths in metres.
A range is applied to a tile's palette, like any rule, except in a band of more than a byte, where the reader applies it to each value.
A length in metres is rounded to whole cells, and the result says what it came to.

## The problem

Forest against the rest meant listing every other class. A raster of canopy height could not be read at all, since the engine
holds a cell as one byte and a palette of up to 255 whole codes, and the reclass came after that.

## Where a threshold is applied

| Weighed | Outcome |
|---|---|
| Always in the reader | The index of an imported map could not be used, and a mistyped class in `forest=10,96` would lose its warning. |
| Never in the reader | Fractions, and more than 255 values, cannot be put in a palette. |
| The reader turns each range into a spare code, and the job maps those | Spare codes can collide with real values, and every warning would have to know them. |
| **In the reader only for bands of more than a byte, and only if there is a range or `*`** | Chosen. |

The price: on such a band, a single class that a rule names but the map lacks gets no warning, though it does after an import.

A Float32 cell that a user sees as 0.7 is 0.699999988, so it would fail `0.7..` if compared as a double. For such bands the
ends of ranges are rounded to floats first, as NumPy does. Ranges include both ends, which suits class codes, and overlaps
are refused. That left no way to write neighbouring ranges of fractions, so `..<` leaves out the upper end.

## Metres

A grid in metres used to be refused unless it was a whole number of square cells, which ruled out 1 km on a 30 m map and any
map in degrees. Now it is rounded. In degrees, a cell counts as a square of the same area, at the middle of the window: a grid's
squares then have the right area there, and an edge depth is too long one way and too short the other. The warning gives both
lengths. A depth that differs by direction and by row would be truer, but needs another kernel for cores.

Every node works out the number of cells for itself, from the integer sizes in `grid/ground.h`, so all agree.

## A mistake found in review

The first version let `*=0` swallow a fill value such as -3.4e38 that the file had not declared. Without ranges that value had been
refused, so the feature made a silent wrong answer. The usual fill values are now refused unless a rule names them or has two ends.
