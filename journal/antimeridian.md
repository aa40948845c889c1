# The antimeridian as a seam

On a world map, 0.1 counted a patch that crosses 180 degrees twice.
Now the western and eastern edges stay open until the end, and one last merge joins them.
Every checker had shared the assumption that a map is flat, so none of them could see the mistake.

## The problem

A user's global map gave two patches for one forest. The fast labeler, the plain labeler, the SciPy oracle and the
simulator all agreed on that answer. The page on maps in degrees even listed it as a limit. We had treated a wrong
number as a missing feature.

## The options

| Option | Why, or why not |
|---|---|
| Join a rectangle to itself as soon as it is as wide as the map | Two such bands, one above the other, also meet diagonally across the antimeridian. The seam walk, the tile labeler and the graph reader would each need a rule for that corner. Not built. |
| Repeat the first column after the last | Its cells would have to be left out of every sum. Not built. |
| **Keep both edges as rims, and join them once at the root** | Built. The side is shared whole, as in every other merge, so corners need no rule. It is the ordinary merge with the same summary on both sides. |

The price is two more rims in the summaries along the map's edges, and only on maps that wrap.

## What else had assumed a flat map

- **Cores.** A cell's core status depends on cells up to the edge depth away, which may be at the other end of the map.
  The margin is now read round the Earth, several times over if the map is narrower than the depth.
- **Labels.** The pass down the tree began with an empty rim at the root. It now begins with the last merge.
- **A patch with no perimeter.** A sea that covers the whole Earth has none, and the fractal dimension takes its
  logarithm. We found this by reading the formulas, before any test did.
- **Projected world maps.** EASE-Grid and Web Mercator span 360 degrees too. We ask PROJ where the centres of each row's
  first and last cells lie, and the map wraps if they are neighbours. That needs no list of projections.

## What changed in the checks

The random maps of the property tests now wrap half of the time. The plain labeler wraps by its own method, with a copy
of the far cell at each end of a row. Since we wrote both, `tests/cluster/test_antimeridian.py` adds an oracle that does
not wrap at all: it turns the Earth until a meridian of no-data is the edge, and lets SciPy label that. Eight of its nine
cases fail on 0.1.
