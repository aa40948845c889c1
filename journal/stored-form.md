# The stored form: cells, runs, or a graph of patches

Analysts ask about one map many times, with other groupings of its classes, and each job labelled every cell again.
We raced three stored forms: cells, runs, and a graph of the patches that touch each other.
The graph won. It is about 24 times as fast as cells on typical land, and 9 times in cities.

Analysts ask about the same map again and again, with other groupings of its classes. From compressed
cells, each job decodes and labels all of them anew. Typical land has 12 times fewer runs than cells
and 130 times fewer patches, so we built both alternatives.

| Form | What a pack holds | Where |
|---|---|---|
| cells | Blocks of 1024 x 1024 bytes, under zstd | The tag `baseline`: `65ebaac` "tests, bench: hold the fast path to the plain labeler, and time a local cluster". Today, `--tile 1024`. |
| runs | A length and a class for each run, as two streams under zstd. Labeled without laying out a cell; a reclass joins neighbours as they are read. | `04ff734` "bench: rival merge topologies and a stored form of runs, as prototypes", removed in `6047322` "bench: remove the rival prototypes, now that they are measured" |
| raw runs | The same, uncompressed | The same |
| graph | The 4-way patches of the map's own classes, and which of them touch. Stored beside the cells. | `7cb0d13` "graph: index each pack's touching patches at import, and take a census from that" |

## The race

One thread of a shared, heavily loaded 32-core Xeon VM, in CPU seconds, with the forms taking turns.
Each job read checksummed files from the page cache, and all four forms' totals were equal every time.
The runs have the same branch-free loops as [the cell kernel](kernel.md) and were compiled for this
very processor, but lack its later, faster listing of bits.

A fresh job has a random connectivity, and a random reclass that merges some classes and keeps at least
six; there were nine. The other jobs ran three times, and the imports once. Median (best-worst):

**Ecuador, 4 x 4**: 322 M cells of typical land.

| | cells | runs | raw runs | graph |
|---|---|---|---|---|
| Fresh reclass, s | 0.76 (0.68-0.78) | 0.52 (0.44-0.59) | 0.47 (0.39-0.52) | **0.031** (0.029-0.039) |
| No reclass, 4-way, s | 0.71 (0.71-0.73) | 0.53 (0.52-0.54) | 0.47 (0.47-0.48) | **0.030** (0.029-0.033) |
| All classes as one, s | 0.40 (0.40-0.41) | 0.14 (0.14-0.15) | 0.086 (0.086-0.088) | **0.068** (0.067-0.071) |
| Read by a fresh job, MB | 34 | 22 | 55 | **14** (13-19) |
| Stored, MB | 34 | **22** | 55 | 34 + 38 |
| Import, s | 1.0 | 0.9 | **0.6** | 4.6 |

**Rhode Island, 4 x 4**: 198 M cells of dense land.

| | cells | runs | raw runs | graph |
|---|---|---|---|---|
| Fresh reclass, s | 0.69 (0.65-0.79) | 0.61 (0.54-0.66) | 0.54 (0.48-0.59) | **0.075** (0.050-0.112) |
| No reclass, 4-way, s | 0.74 (0.74-0.75) | 0.66 (0.65-0.68) | 0.59 (0.57-0.59) | **0.050** (0.049-0.051) |
| All classes as one, s | 0.21 (0.21-0.21) | 0.16 (0.16-0.16) | **0.083** (0.081-0.095) | 0.26 (0.25-0.27) |
| Read by a fresh job, MB | 33 | **28** | 66 | 45 (33-59) |
| Stored, MB | 33 | **28** | 66 | 33 + 143 |
| Import, s | 0.9 | 1.1 | **0.7** | 8.4 |

**`continent`**: 3 G cells.

| | cells | runs | raw runs | graph |
|---|---|---|---|---|
| Fresh reclass, s | 5.0 (4.8-5.2) | 3.4 (3.2-4.0) | 3.1 (2.8-3.6) | **0.22** (0.20-0.25) |
| No reclass, 4-way, s | 4.8 (4.5-5.3) | 3.4 (3.4-3.7) | 3.1 (3.1-3.1) | **0.20** (0.19-0.22) |
| All classes as one, s | 2.6 (2.6-2.6) | 0.94 (0.94-0.96) | 0.61 (0.60-0.63) | **0.49** (0.49-0.52) |
| Read by a fresh job, MB | 219 | 150 | 340 | **102** (89-119) |
| Stored, MB | 219 | **150** | 340 | 219 + 283 |
| Import, s | 7.8 | 6.8 | **4.6** | 32.8 |

A random reclass often merges rare classes. Our first trials on `continent`, under a different load,
chose harder ones: 0.35 s with three pairs merged and 0.62 s with the five largest classes merged,
against 0.20 s with none and 7.2 s from cells with the kernel of that day.

## Why the graph

It is 23 to 25 times as fast as cells on typical land and 9 times on dense land. Runs gain only 1.1 to
1.5 times: they save the decoding and the finding of runs, but most of the time was always in the work
on each run. The graph does that work once, at import, and its dearer import is repaid by the sixth
job (the thirteenth on dense land). Links are filed by their two classes, so a job reads only those
that it merges. On typical land that is less than half the bytes of the compressed cells.

The price:

- **The store holds 2.1 to 2.3 times as much**, and 5.3 times on dense land. The cells must stay, for
  windows that cut through a pack and whatever else needs a cell's place.
- **Merging costs the graph more and the others less.** With every class merged it reads all its
  links, and on dense land it is then slower than cells. Nobody asks for that census, but two classes,
  forest and the rest, lie on the way to it; we did not time that.
- On dense land a job reads more than the cells' bytes, which matters while caches are cold.
- Near noise a graph would outgrow the cells, so such a pack has none.

## What we had wrong, and what we left

- We expected zstd to find the runs by itself, and more from the row above. But **runs under zstd are a
  third smaller than cells under zstd** on typical land, and a sixth on dense land. As the form that
  stands behind the graph they would be better than cells on both counts. We kept cells: files and the
  synthesizer deliver cells, so runs would be a second kernel to keep exact, for a path that few jobs take.
- **Storing each class's finished totals for each pack** would let a job skip the classes that it does
  not merge. We did not build it: it comes close to caching results, and the graph already brings
  120 G cells down to about 9 core-seconds.
