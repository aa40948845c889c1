# Folds for parts of packs

A worker builds a fold for a shape's part of a pack, once that part has been labeled eight times. Districts under a new reclass
then cost a thirteenth of their cells on open land, and a fifth in a city.

## The problem

[The pyramid](pyramid.md) needs a known reclass. An analyst does the opposite: the same districts, under another reclass each time.
By a count of the observatory's mix, states under their askers' own legends alone would take about ten cores.

## The choices

| Question | Chosen | Passed over |
|---|---|---|
| What names a fold? | A hash of the pack, the rectangle and the cells that the shape covers | The set's name and revision. That needs plumbing, misses inline polygons, grids and windows, and is wrong if any step of placing is forgotten. |
| When is it built? | The eighth time, in the background. If it does not stay, again at 16, 32 and so on. | Within the task, which would make one job 6 to 25 times as slow. Or when a set is stored, for 40 maps that it may never meet. |
| Where? | In a worker's cache, where it gives way to any wanted file | In an imported folder too. That has no limit on its size, and `run` has no later in which to build. |

## Measured

The method and the maps are those of [the pyramid](pyramid.md#measured). Districts are slanted squares of 6,300 cells, and each reclass merges a few classes.

| ms a job | Cells | Chips | Folds of parts | Building them, once | Jobs that repay it, against cells and chips |
|---|--:|--:|--:|--:|--:|
| Country | 273 (325) | 115 (156) | 36 (54) | 1,900 | 8, 24 |
| Open | 333 (437) | 132 (156) | 25 (26) | 1,900 | 6, 18 |
| Urban | 370 (425) | 269 (387) | 68 (80) | 8,500 | 28, 42 |

The folds took 41, 27 and 167 MB. Their building was timed in single runs.

A grid of 1,000 cells gains less. In single runs it went from 240 ms with chips to 110 for the country, and from 370 to 185 in the city.
Parts under 2^18 cells get no fold.

At first a fold was built at the fourth asking, because a chore holds up no question. But two of the four were the common legends, whose summaries
are remembered anyway. In 25 s of the observatory's mix at 15 questions a second, one worker had 700 such folds. Eight askings are about what repays one.
