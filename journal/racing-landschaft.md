# Racing landschaft

Every metric of landscapemetrics was to be 10 times as fast as in landschaft on 32 cores, and 4 times on one. A first race gave 6.8 and 3.6.
No one function was to blame, so we mended six, and a serial step between the passes. The ratios are now 12 and 4.2.
The target of 2 GB for 3 G cells is missed on 32 threads, and met on 16.

## The races

`bench/all_metrics.py` ran on WorldCover of Ecuador, mirrored to 256 M cells, on an otherwise idle VM with 32 cores. The first race was one turn on
"measuring, metrics: a packed R-tree, a sweep by bands, and sizes in vector code again", which already had most of the first five changes below. The last was three
turns on "tests: mesh_cbc of an absent class". [The manual](../docs/explanation/peers.md) has its best and worst runs.

| | First race: ours, landschaft | Last race | Target |
|---|--:|--:|---|
| Every metric, 32 cores, s | 1.18, 8.0 | 0.71, 8.7 | 10 times: met |
| One core, CPU s | 9.0, 31.7 | 8.6, 36.4 | 4 times: met, narrowly |
| Peak MB on 32 cores | 1,128, 3,423 | 970, 3,255 | half: met |
| PROX and CONNECT, 32 cores, s | 0.55, 15.8 | 0.58, 16.3 | 20 times: met |
| Peak MB for 3 G cells, with every measure | 3,251, with medians | 2,571; 2,053 for landscapemetrics's | 2 GB: **missed** |

The last race on one core shared the machine with three other races, which seems to have slowed both programs. Our worst run against landschaft's best is 3.9 times.

## What we changed

These are shares of a profile of 64 M cells, on a busy machine. The job's time fell by about a third in all, measured against a function that did not change, and its results kept every bit.

| Step | Share before | Change | Of its time, is left |
|---|--:|---|--:|
| Building the k-d tree | 10% | A packed R-tree: one counting sort along a Hilbert curve. A seam's runs are in order already | a fifth |
| Sweeping for close runs | 9% | One long loop over a band of rows, in place of a short one for each row | two thirds, at the same reach |
| CONTIG | 8% | It looks only at the ends of runs, and prefetches | a third |
| Hulls | 6% | Two corners for each line, already in order | a half |
| Outermost cells | 4% | A run that reaches no bare column is passed over | a third |
| GYRATE's roots | 5% | Highway's vectors | under half |

The R-tree's boxes overlap, so a search costs half as much again as in the k-d tree. The cheaper sweep makes up for that by reaching five cells in place of four.

## The serial step

On 32 cores the first race used only 13.6 core-seconds in 1.18 s. Between the passes, one thread stores the scouts' summaries, reads them back and merges them again.
For GYRATE those held each open patch's size in every row and column, and that took 0.43 s of a busy machine's time. The centroid, which landscapemetrics uses, needs only three
sums, and with those the step takes 0.09 s. FRAGSTATS's centre still needs the lists. Merging only the stretch that a piece touches took a third off, but for 3 G cells the step still takes some seconds.

## Memory

For 3 G cells those lists are also a gigabyte, which the threads' heaps kept after the first pass. Giving it back, and sizing each thread's chunk once, went from 3.2 to 2.6 GB.
The rest is mostly what each thread holds: 16 MB of cells, and a tile's runs, states and halos. Smaller chunks would save about 0.4 GB, but cost another scouting of each leaf. We did not build that.

## What failed

- We first thought that we were twenty times as fast on one core. landschaft, asked for one thread, used seven times the CPU until we pinned it to one core.
- Gathering a row's terms for a plain loop of square roots gained nothing. Prefetching in the scan gained 1%, which was not worth touching the kernel.
- The scan's own counts of runs could have spared a pass of the sort by piece, but the labeler has cleared those of open patches by then.
