# One folded index

A job used to unite every patch of a pack again, although most patches are small and have only a few possible fates.
The fold works those fates out once, which makes a habitat job about three times cheaper.
It replaces both the graph and the chips, in a third of their bytes. Districts and grids pay for that with twice the core-seconds.

## The problem

Once nobody noticed the wait for one census, the question was how many people and how large a map the same machines can
serve. A habitat job on the continent of 120 G cells took 14 core-seconds, most of them in a union-find over the 132,000
nodes of each pack's graph. And the index took 0.3 bytes a cell, two thirds of it chips, so the planet's did not fit the
workers' disks.

`src/index/fold.h` explains the idea. Of those 132,000 nodes, about 2,000 remain for a job to unite. In a city, one in
seven does.

## The rivals

A prototype could build folds of any size, with or without chips. These are core-seconds for a G cells of the synthetic
continent, in turns on one core. All but "plain" are habitat jobs, and the districts are 6,300 cells across.

| Index | Bytes a cell | Build | Whole map | Plain | Large window | Districts | Grid of 1,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Graph and chips | 0.297 | 5.8 | 0.047 | 0.021 | 0.116 | 0.22 | 0.29 |
| Folds of 4096, and chips | 0.296 | 9.3 | 0.014 | 0.020 | 0.088 | 0.22 | 0.31 |
| Folds of 4096 and 512 | 0.218 | 13 | 0.014 | 0.020 | 0.056 | 0.23 | 0.56 |
| Folds of 4096 and 1024 | 0.200 | 11 | 0.014 | 0.020 | 0.052 | 0.29 | 0.63 |
| Folds of 1024 | 0.107 | 5.9 | 0.034 | 0.045 | 0.075 | 0.28 | 0.65 |
| Folds of 512 | 0.126 | 6.4 | 0.062 | 0.074 | 0.104 | 0.23 | 0.62 |
| None | 0 | 0 | 0.46 | 0.68 | | 0.56 | 0.61 |

No single size serves both whole maps and regions: small folds have long rims, and large ones are cut too often. By
core-seconds alone the chips would stay. But on 100 machines of 8 cores, going without them moved the wait for 3,000
districts only from 1.7-1.9 s to 1.9-2.1 s, and that for a 10 km grid from 1.2-1.4 s to 1.5-2.3 s. Their core-seconds
doubled, from about 60 to 130, which is still less than core areas cost. For that we lost 2,000 lines and two thirds of the
index. So there is one fold for each pack, and a pack that a border cuts is labeled from its cells.

## What it came to

`bench/folds.py` ran in turns on the last version with graphs and on "run: threads share the last packs of noise", three
times each, with every answer checked. These are medians in core-milliseconds for a G cells, before and after. Seven maps ran
side by side on 32 virtual cores, so single runs differ by up to a fifth, and they are slower than those above. Each
figure includes the fixed costs of one `run`. The real maps are mirrored.

| Map | Bytes a cell | Build | Habitat | Plain | Light reclass | Window | Districts | Grid |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Continent | 0.296, 0.092 | 9,150, 9,540 | 92, 35 | 56, 55 | 54, 59 | 137, 180 | 479, 884 | 495, 968 |
| In degrees | 0.488, 0.143 | 11,100, 10,800 | 192, 77 | 246, 161 | 250, 142 | | | |
| Ecuador | 0.384, 0.077 | 12,400, 11,900 | 110, 42 | 79, 71 | 76, 61 | | | 695, 1,630 |
| CORINE, 26 classes | 0.095, 0.012 | 5,430, 2,700 | 14, 15 | 20, 33 | 17, 27 | 33, 128 | 274, 777 | 379, 758 |
| Rhode Island | 1.52, 0.71 | 37,900, 90,200 | 819, 372 | 287, 317 | 298, 312 | | | 1,520, 2,280 |
| `dense` | 1.95, 0.91 | 55,600, 139,000 | 1,000, 960 | 447, 644 | | | | |

We had aimed at a quarter of the core-seconds for a habitat job, and got 0.38 here. On 100 machines a whole job went from 12.5
to between 3.6 and 4.0. A third of what is left unites the hubs, a quarter reads and checks the file, and a fifth tallies the
patches.

Cities are the weak spot. Their patches touch so many classes that a fold takes two and a half times as long to build as
a graph did, and a plain census gains nothing. CORINE is the opposite: it has so few patches that either index answers in
about the time that starting and reporting take. We had no real map of 44 classes; random ones of 44 and 255 are tested
only for their answers.

Most of CORINE's loss in this table was [a regression outside the index](release-timings.md#one-false-alarm-and-one-regression), since mended.

## Packs that a border cuts

Labeling them from cells spends 40% in the scan, 20% in zstd and 13% in turning runs back into cells.

| Tried | Districts | Grid | Kept |
|---|--:|--:|---|
| Squares of 1,024, as for a GeoTIFF | 802 | 871 | |
| Strips of 4,096 x 256, so that a square of the grid stays one tile | 774 | 727 | |
| The same, without the ends of a strip that lie outside the region | 704 | 725 | yes |
| Strips half as wide; half as high; twice as high | 729; 718; 676 | 747; 778; 742 | |

Compressing blocks without matches made zstd up to a quarter faster, which is 5% of a job, but took 7% more bytes and 24% more on
CORINE. We left it. So this path stays at about twice the chips, and no small change will close that gap.

We did not race chips or a second level of folds again, because labeling is not what keeps these jobs from their target
of a second. On 100 machines they run for 0.7 to 0.8 s in place of 0.6, and the control node takes as long again to receive
the polygons or hand over the result ([the measurements](fewer-messages.md)). On a few cores the doubling shows in full, and
there chips would be the remedy: a second level helps districts, but not a grid that is finer than it. We ran that race
[later](cut-packs.md), and chips came back for the maps that need them.

Shards serve both kinds of job, and the two disagree about what is dear. A desert, farmland and a city take 0.04, 0.3 and
3.3 ms a pack from the fold, but 2.5, 6 and 11 ms from cells. The plan's cost mixes them.

## Degrees

A true area and a true length took five bytes each, which was more than the rest of the fold: 0.20 bytes a cell in all. Now
each is stored as its difference from what the patch would measure if it lay in one row, and large groups are split by the
bytes that they need. That gave 0.143. Leaving true sizes out of the summed groups would have saved as much, but then every
job with a table would have had to label cells.

## Memory while importing

A fold took 60 MB to build for farmland and 330 MB for a city, and 32 threads came to 2.3 and 5.4 GB. So threads wait for
a share of 1.6 GB. At first we also gave freed pages back to the kernel, and a map that was all city built only five folds at a time.
[Cheaper folds](cheap-folds.md) ended both.

## What reading the prototype found

- Prepared sums were right only for FRAGSTATS's convention, which was the only one when it was written. A job with the other takes
  each patch. So does one whose cells have another size than the sums were made for.
- The sums were stored with their padding, so two builds could differ in bytes that meant nothing.
- Nothing tied the sums to the formulas that made them. A test now pins the checksum of one fold.
- Our own first limit on a fold's size, 16 MB, would have left cities in degrees without one. It is 64 MB.
