# Breaking the fixes of the clients

The independent test of the clients' fixes read the changes to Python, R, QGIS and the page since 7bab56d9, and tried them on the real programs.

## What was tried

- **Python:** about 80 kinds of array and dataset, with Debian's modules, with the pinned ones, and with the client of 7bab56d9.
- **R:** about 40 inputs from terra and stars, with both versions of the package.
- **QGIS:** 22 calls with selected, unsaved and committed features, boxes and tiles.
- **The page,** in Chromium on a cluster: 32 trends over four kinds of grid, seven comparisons, plantings across years, and leaving out a class beside no-data.

## Finds

Their tests are in `tests/regressions/clients/test_losses_that_clients_miss.py` and `test_sketches_across_years.py`: 14 cases failed, and their 10 controls passed.

| Id | Rank | Caused by a fix | What goes wrong |
|---|---|---|---|
| C201 | 1 | No | The land outside a clip, or a second map's gaps, still becomes a class in silence |
| C202 | 2 | No | `copy(data=...)` on a reprojected or clipped array still counts no-data as a class |
| C203 | 2 | No | A cube from stackstac is half a cell off again after `rio.write_crs`, `rio.clip_box` or `rio.clip` |
| C204 | 2 | No | A class named "No data" is still counted in a masked or warped DataArray |
| C205 | 2 | No | A netCDF variable in feet is measured in metres once it is masked |
| C206 | 3 | Yes | Years that were only opened and stacked are refused, for an untrue reason |
| C207 | 2 | No | In R, a stack of stars maps drops the classes that stars lost, in silence |
| C208 | 3 | No | An edge depth in cells is another depth in a year with finer cells |
| C209 | 3 | Yes | On the page, plantings can no longer be undone or added after a year with another CRS |

The order of features in QGIS, `band="all"`, R's tables of rules, the places of trends, the pairs of Compare and the rules of the class editor held.

## Leads

- R refuses every `land == 1` of a map without NA, though terra's comparisons lose nothing. Yet `(land %in% 1) * 1` passes, and counts no-data.
- `plot_trend` gives 0 for a row that the user has filtered out of the table. It gave NA.
- In Python, an array that lost its no-data and was then padded gets a warning about the padding only. A masked map plus an unmasked one counts the second's no-data.
- QGIS refuses the sound box `5,8.99,7,12`, which only grazes a map in degrees. A limit on features without a selection keeps the unsaved ones, not the first.
- Only read: C106, C112, W102, and C109's settings of no-data. Not tried: dask, stackstac itself, and R's package raster.

## The changed tests

These verdicts come from reading the changes. The tests were not run again.

| Change | Verdict |
|---|---|
| e749b961, 4c936059 | As strict. Only set-ups changed. |
| d2156655 | As strict. Ceph starts again only before any product code has used it. |
| cd4c8fed | Stricter: G20 asserts the promise. |
| 83434239, 84ee64b8 | As strict. Each new vertex is its edge's exact middle. |
| 56b85f71: O84, C17, L7, F81, A80, Y54, the stuck leaf, I83 | Restored. I83 still needs its row among the known issues, and then no mark of its own. |
| 56b85f71: the backlog | Stricter than at 7bab56d9, and weaker than "all get 400". Agreed, since that depended on the machine's speed. |
| V71, M83, R54, and tiles off the grid | Agreed that the old demand was wrong. V71 and M83 were open bugs in 0.3.0. |
| G72 | The refusal is agreed. But it checks only that the losses lie under `results`, not that they are the objects that were removed. |
| I80, I81, I82, F82 and E80's window, without a no-data value | Covered again, but not as strict: a count became a refusal. Where the map has no gap, the old demand was right, and the refusal is a cost. |
| P5, the trial `upgrade` | The reasons are sound, but both follow a weaker promise. Nothing took P5's place. |
| Python's two warnings that became refusals, R's 0 for NA, the page's mouse code | Stricter, as strict, and only moved. |
| Windows and grids on several maps, K112's 400, the long edge's warning | Agreed. They asked for what is now rightly refused. |
| `Queues.RequestsLastLongerWhereManyWorkersPull` | Agreed. What it tested is gone. |

## Verdicts on earlier leads

| Lead | Verdict |
|---|---|
| The ids of `lsm_p_` are not those of `patch_map` | They stay 1, 2, 3, as the released manual says. The join that R's guide gives is right, and has a test. The guide for users of FRAGSTATS invited the wrong one, and is corrected. A join by those ids is still wrong in silence. |
| An array that was warped and warped back is asked about | It repeats on four of five real maps. It was computed, and one argument answers. Passing cells that equal a neighbour's would also pass small gaps that were filled. |
| A masked map plus an unmasked one | It is asked about. |
| A column `NAME` in a GeoDataFrame | It names the regions. |
| A region without a name beside one named `2` | It is refused. |
| `band=2` on a cube | It is a position, as documented. |
| terra's `query` hides ours | That is R's rule for any two packages. `patchcensus::query` is always ours. |
