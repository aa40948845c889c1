# Trying to break the fixes of answers and hangs

The independent test of these fixes had half an hour with 9ee1ea0d, and with 7bab56d9 beside it.

| Id | What goes wrong | Caused by a fix? |
|---|---|---|
| Q201 | Years in two formats are refused with a window, a bbox or a grid | W106's |
| Q202 | A mask without a CRS keeps two places on maps of two CRSs | No; W106's missed it |
| Q203 | An anchored grid is refused with the advice to give what was given | W106's |
| Q204 | `--mmu-fill neighbour` takes 28 s on a checkerboard of 512 x 512. A worker still computed a larger one over four minutes after its cancel | No; H206's left it |
| Q205 | Barriers that do not fit fail with advice about regions and medians | A103's |

## What held

- **N101.** 150 files of large regions (seeds 0 to 149: stars, holes, boxes on blocks' lines, split regions) on 8,700 x 5,300 cells (seed 7), 4-way and 8-way.
  Seven routes: the GeoTIFF, three imports (two by 7bab56d9, two with `--for-regions`), a job, and a query with and without reuse. Cells and `mesh_cbc` were SciPy's, and `np` and `te` agreed between the routes.
  7bab56d9 had first answered ten of them on the same cluster, four wrongly.
- **N102, H206.** On specks, percolation and noise (seed 3), `whole_area_ha` under two grids and the areas beneath 20,000 points were SciPy's. Eight sieved maps (seeds 3 and 4) had the cells per class of a sieve in NumPy.
- **E101.** Edits with groups, a mask and a mapping unit, on Int32 and Float32, gave the same cells in `run`, a job and a query.
- **H102.** On 300 workers, jobs took under a second after rests of 8 and of 10 minutes, and after a control node was killed.
- **A103.** Barriers of a million polygons or 4 million lines gave 7bab56d9's results, also with `enn_mn` or a fine grid. The worker's peak was 687 MiB, and had been 871.
- **W106, A110.** 80 jobs on two maps, from 40 clients at once, were all accepted. Zones without a CRS, and an earlier job's regions, were refused on another CRS.
- **Uploads.** Four got 503 while two control nodes were paused. Afterwards all 64 places were free. It was not checked that 7bab56d9 loses any there.

## Leads

- K105 and A107 were only read. N102's own trigger, `whole_area` beside `enn_mn`, and A110's large ranking were not run again.
- Stripes one cell wide beside noise, on 4,000 x 4,000, take 24 s of processor time to sieve. Each stripe probably labels its column of tiles again.
- A bbox, or a grid's last squares, that only one year covers wholly counts less ground in the other, without a warning. The manual lets a bbox reach beyond a map.
- A table on three grids with 400,000 polygons now fails on a worker of one core, as "845 MiB". 7bab56d9 answered it with a peak of 746.
- If edits and a mask remove a class that the reclass names, a cluster warns that it is absent. `run` on a wide file does not.
