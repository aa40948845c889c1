# Measuring the peers

We timed scikit-image, GRASS and a tiled labelling on Dask beside patchcensus, on four maps, and compared every patch's area.
All agreed with us. From the same large GeoTIFF on one core, they took 7.5 to 189 times our processor time.
Here are all the runs, and what we tried in order to be fair to each program.

## The figures

They are of dcfe1ce, "journal: a cache fault that found nothing to hit", on a 32-core AMD EPYC VM that ran
nothing else. To repeat them, with [the two real maps](synthetic-landscapes.md#beside-real-maps) or any of your own:

```sh
sudo apt-get install time python3-skimage python3-gdal python3-dask grass-core
bench/peers.py --cores 4 --connectivity 4 --repeat 4 ECUADOR.tif
bench/peers.py --cores 4 --connectivity 8 --repeat 4 RHODE_ISLAND.tif
bench/peers.py --cores 4 --connectivity 8 build/demo.tif    # which ./dev demo leaves
bench/peers.py --cores 4 --connectivity 4 ECUADOR.tif
```

Each program is a fresh process, start-up included, and they took turns three times. Times are the median
(best-worst), and memory is the most seen, over all of a program's processes. CPU times may be up to 0.02 s
low, which matters only for imported maps. "Labeling alone" is `label` + `bincount` from memory, `r.clump`
itself, or Dask's tasks and merge.

**ESA WorldCover of Ecuador, repeated 4 x 4.** 322 M cells, 4-way, 2,471,248 patches. The import took
6.6 CPU seconds.

| Program | Cores | Wall s | CPU s | Labeling alone, wall s | Peak MB | Agrees |
|---|---|---|---|---|---|---|
| scikit-image | 1 | 6.53 (5.79-19.03) | 6.48 (5.76-18.99) | 5.42 (4.76-17.97) | 5351 | yes |
| GRASS r.clump | 1 | 120.10 (117.31-129.30) | 119.10 (116.42-127.89) | 112.57 (110.12-121.52) | 477 | yes |
| Dask | 1 | 7.39 (6.99-7.52) | 7.36 (6.95-7.48) | 6.75 (6.33-6.81) | 301 | yes |
| patchcensus | 1 | 0.65 (0.60-0.72) | 0.63 (0.59-0.71) | | 56 | |
| patchcensus, imported | 1 | 0.04 (0.04-0.06) | 0.03 (0.03-0.05) | | 18 | |
| Dask | 4 | 2.67 (2.60-2.89) | 7.63 (7.54-8.51) | 1.95 (1.93-2.21) | 501 | yes |
| patchcensus | 4 | 0.28 (0.27-0.30) | 0.75 (0.74-0.80) | | 72 | |
| patchcensus, imported | 4 | 0.04 (0.03-0.04) | 0.04 (0.04-0.04) | | 26 | |

**NLCD of Rhode Island, repeated 4 x 4.** 198 M cells, 8-way, 4,391,540 patches. The import took 12.3.

| Program | Cores | Wall s | CPU s | Labeling alone, wall s | Peak MB | Agrees |
|---|---|---|---|---|---|---|
| scikit-image | 1 | 5.28 (5.11-5.44) | 5.26 (5.09-5.41) | 4.20 (4.10-4.39) | 3335 | yes |
| GRASS r.clump | 1 | 49.97 (45.36-53.37) | 49.63 (45.08-53.03) | 43.91 (39.82-46.89) | 340 | yes |
| Dask | 1 | 5.66 (5.43-7.07) | 5.64 (5.40-7.04) | 4.94 (4.82-6.32) | 379 | yes |
| patchcensus | 1 | 0.72 (0.68-0.77) | 0.70 (0.68-0.76) | | 61 | |
| patchcensus, imported | 1 | 0.09 (0.07-0.09) | 0.08 (0.06-0.08) | | 24 | |
| Dask | 4 | 2.51 (2.33-2.65) | 7.04 (6.34-7.24) | 1.89 (1.68-1.92) | 536 | yes |
| patchcensus | 4 | 0.31 (0.27-0.34) | 0.87 (0.75-0.92) | | 92 | |
| patchcensus, imported | 4 | 0.06 (0.05-0.06) | 0.11 (0.10-0.11) | | 51 | |

**Synthetic `continent`, 20,000 x 15,000.** 300 M cells, 8-way, 1,352,092 patches. The import took 4.5.

| Program | Cores | Wall s | CPU s | Labeling alone, wall s | Peak MB | Agrees |
|---|---|---|---|---|---|---|
| scikit-image | 1 | 7.18 (6.91-7.76) | 7.15 (6.88-7.72) | 6.15 (5.93-6.56) | 4986 | yes |
| GRASS r.clump | 1 | 48.72 (47.66-52.53) | 48.50 (47.47-52.18) | 42.27 (41.23-45.76) | 408 | yes |
| Dask | 1 | 8.88 (8.06-9.60) | 8.84 (8.04-9.59) | 8.13 (7.46-8.99) | 225 | yes |
| patchcensus | 1 | 0.56 (0.51-0.56) | 0.55 (0.50-0.55) | | 58 | |
| patchcensus, imported | 1 | 0.04 (0.04-0.04) | 0.03 (0.02-0.03) | | 19 | |
| Dask | 4 | 2.98 (2.80-3.16) | 9.26 (8.55-9.71) | 2.34 (2.20-2.47) | 473 | yes |
| patchcensus | 4 | 0.27 (0.24-0.27) | 0.66 (0.63-0.73) | | 74 | |
| patchcensus, imported | 4 | 0.03 (0.03-0.04) | 0.04 (0.04-0.04) | | 27 | |

**Ecuador alone.** 20 M cells, 4-way, 154,642 patches. Starting up counts for much here, for everyone.

| Program | Cores | Wall s | CPU s | Labeling alone, wall s | Peak MB | Agrees |
|---|---|---|---|---|---|---|
| scikit-image | 1 | 0.99 (0.86-0.99) | 0.97 (0.85-0.98) | 0.32 (0.29-0.34) | 451 | yes |
| GRASS r.clump | 1 | 3.90 (3.84-3.91) | 3.88 (3.82-3.89) | 2.73 (2.71-2.76) | 105 | yes |
| Dask | 1 | 1.17 (1.14-1.26) | 1.16 (1.13-1.24) | 0.43 (0.42-0.49) | 202 | yes |
| patchcensus | 1 | 0.15 (0.14-0.16) | 0.14 (0.13-0.15) | | 55 | |
| patchcensus, imported | 1 | 0.03 (0.02-0.03) | 0.01 (0.01-0.02) | | 17 | |
| Dask | 4 | 0.96 (0.92-0.97) | 1.32 (1.31-1.38) | 0.21 (0.19-0.25) | 229 | yes |
| patchcensus | 4 | 0.14 (0.12-0.15) | 0.17 (0.16-0.19) | | 68 | |
| patchcensus, imported | 4 | 0.03 (0.02-0.03) | 0.02 (0.01-0.02) | | 18 | |

## Were they treated fairly?

- An import costs as much as 8 to 18 runs from the GeoTIFF of these large maps, so it pays only for a map that is
  counted more often than that.
- One run of scikit-image took 19 s. We do not know why; three more on that map took 5.9 to 6.0 CPU seconds.
- The operating system had 10 to 15% of scikit-image's time. On a crowded Xeon VM where fresh memory was dear it had
  over half, and our lead there seemed to be 13 to 24 times (e4f4494, "docs: time, memory and agreement against
  scikit-image, GRASS and Dask"). The next two trials were made only there.
- For Dask we tried threads in place of processes, and tiles of 1024 and 4096, once each. All came
  within 15% in CPU time. It uses Dask's local scheduler, which costs less than the distributed one.
- For GRASS, linking the file took a tenth less CPU time than importing it. We first counted the clumps
  with `r.stats`, which had not finished the mosaics after 200 CPU seconds; the pipe is its better case.

## Again, for the release

On "tests: mesh_cbc of an absent class", with three maps side by side on separate cores, and without GRASS. Waits are in seconds, and all agreed.

| Map | patchcensus | Imported | scikit-image | Dask | The import's CPU s |
|---|---|---|---|---|--:|
| Ecuador, 4 x 4 | 0.59 (0.59-0.60) | 0.04 (0.04-0.04) | 8.71 (7.03-9.90) | 6.62 (6.59-7.69) | 3.6 |
| Rhode Island, 4 x 4 | 0.67 (0.67-0.75) | 0.08 (0.08-0.09) | 4.75 (4.71-5.44) | 5.60 (5.54-6.12) | 17.7 |
| `continent` | 0.51 (0.51-0.51) | 0.04 (0.04-0.04) | 9.29 (7.04-15.75) | 8.13 (8.09-9.96) | 3.1 |

scikit-image was slower than before on two maps, perhaps because its neighbours also asked for gigabytes of fresh memory. So its ratios here flatter us.
