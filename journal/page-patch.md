# The patch under a click

The page outlines a patch by a flood fill in the browser, over the pictures that it draws the map from.
A small census then measures the patch, so the page defines no metric and the server has no new route.
An outline stops at about 130 million cells; the metrics of a larger patch usually still come out.

## The problem

Clicking a patch did nothing. A patch can be one cell, or an ocean of billions.

## Options

| | For | Against |
|---|---|---|
| Read a labelled map | Any size | It paints the whole map for each change of the classes, and fills the store. |
| A flood fill on a control node | One request | A new way for any analyst to use a control node's memory and time. It needs a limit too. |
| Carry a marked cell up the merge tree | Exact at any size | It changes every summary for one feature, and gives no outline. |
| A flood fill in the browser | Pictures of level 0 already hold every cell, and are cached and rationed. | A limit on the size. |

Only the last was built. The fill gives the patch's first cell, box and number of cells. A census of that box, which keeps
only patches of that class and at least that size, gives its row of the patch table. The two methods share no code, and the
page reports a bug if their counts differ.

The fill holds at most 512 pictures, or 128 MiB. Past that the census runs on the whole landscape. If only one patch is
as large as the part that was filled, it is the one. On a synthetic map of 1.2 billion cells, this outlined 118 million cells
of an ocean of 345 million and measured all of it.

The outline is drawn for each pixel of the screen and not as a polygon. The built-up patch of Providence in NLCD has
only 65,470 cells, but 52,010 faces.

## With roads and plantings

The pictures hold the map's own cells, so an edited patch at first had no outline. Pictures of edited cells would need a new route, and no browser could cache them.
So the page burns its own sketches into each picture before the fill, in 60 lines. That repeats two of the cluster's rules, and the page cannot repeat a mask or a
minimum mapping unit at all. It therefore shows the outline only if its first cell and its number of cells are those that the cluster gives for that point.

From the last click of a drawn outline of about 2 million cells to the chart of its 40 years took 503, 350, 386, 297 and 359 ms. Chromium and the whole cluster
shared three cores of a busy machine.
