# The patch table as Parquet

The patch table is now one Parquet file: each worker writes row groups, and the root adds the footer.
Every control node serves any range of it, so clients download from all nodes at once and DuckDB filters it in place.
It takes about 4 bytes a patch on a projected map, where the CSV took 28, but it costs the workers more than the old form did.

All times are from a shared 32-core VM at a load average of about 100. Compare them only with each other.

## The problem

Release 0.1 stored the table in [a private format](patch-table.md), and one control node turned it into CSV for each download.
The continent's 424 million rows took 68 s as 12.5 GB. To resume, a client had to receive everything again. GeoPackage
output parsed our own CSV and guessed the types from the columns' names, and a new column touched six files. No test could
fail on any of this, because the rows were right.

## Who writes the format

| Option | Verdict |
|---|---|
| Apache Arrow's C++ library, or GDAL's driver on top of it | Debian 12 does not have it, and the build uses only Debian's packages. |
| Debian's Thrift library, with code generated from `parquet.thrift` | Not built. It covers only the metadata, and would add a generator, a copied definition file and a shared library. |
| **Our own subset, from the specification** | Kept. Thrift's compact protocol uses the varints that `base/bytes.h` has, and zstd was linked already. |

The reader accepts only what the writer writes. pyarrow and DuckDB check the writer, so the two cannot share a mistake unseen.

## One file from many workers

A row group holds no offsets, so workers can write theirs without knowing where they will lie. Each reports its
chunks' sizes and statistics with its answer. The root stores the footer as one more part. We store it, and do not build it
for each request, so that the file's bytes cannot change with the release of the node that serves it.

A node maps a range to parts by their sizes in the result's head, reads those parts whole and checks them. It keeps no cache.
The price is that a request for one column's chunk reads the whole row group from the store.

## Encodings

Bytes and nanoseconds for each value, over 4 million rows of a 3 G-cell map. A census from graphs gives patches by class
and mostly by size. One from cells gives them by place.

| Column and encoding | From graphs | From cells |
|---|---|---|
| `row`, **deltas** | 0.89, 3.1 | 0.44, 2.3 |
| `row`, dictionary | 1.79, 8.4 | 1.66, 5.4 |
| `col`, **deltas** | 1.66, 2.5 | 1.42, 2.3 |
| `col`, plain with zstd level 1 | 2.08, 18.8 | 1.84, 16.9 |
| `cells`, **deltas** | 0.70, 2.5 | 1.46, 2.5 |
| `cells`, dictionary | 0.88, 4.9 | 0.94, 4.7 |
| `cells`, plain with zstd level 1 | 0.76, 15.4 | 0.87, 18.0 |
| `area_ha`, **dictionary with Huffman coding only** | 0.89, 5.3 | 0.95, 5.3 |
| `area_ha`, dictionary with zstd level 1 | 0.53, 8.0 | 0.95, 13.7 |
| `area_ha`, plain with zstd level 1 | 0.79, 14.1 | 1.85, 21.5 |
| Whole rows by pyarrow's writer, with its defaults | 6.8, 147 | 8.6, 97 |
| The same with zstd | 5.9, 149 | 6.8, 151 |

Our first version used dictionaries for all sizes, and zstd level 1 everywhere. It took 4.8 bytes a patch, but a job with a table
cost 1.04 core-seconds against 0.29 in 0.1. We had expected the hash tables to cost most. It was zstd's search for
repeats, which finds many short ones in bytes of low entropy. A level that hardly searches, with Huffman coding switched back on,
and a shortcut for 32 equal values, halved the encoder's time for one byte more.

## What it gave

The 3 G-cell map, 11 million patches, 6 workers and a folder as the store, all on one machine. Medians of five turns.

| | 0.1, CSV | Now, Parquet | Now, CSV |
|---|---|---|---|
| From submitting to holding the file, s | 1.33 | **0.67** | 1.87 |
| Of that, the download | 1.03 | **0.24** | 1.41 |
| Bytes a patch | 28.4 | **5.8** | 28.4 |
| Control nodes' core-seconds during the download | 0.65 | **0.12** | 0.26 |
| The client's core-seconds | 0.62 | **0.15** | 1.51 |
| The job's core-seconds (0.18 without a table) | 0.31 | 0.83 | 0.79 |

## What we missed, and what we left

- **We aimed at a fifth of 0.1's time, and measured a half.** The download alone takes a little under a quarter, but with only 6
  workers the job is two thirds of the wait. The bytes, and the control nodes' work, are a fifth.
- **Keeping the table costs 4.6 times a plain census from graphs,** against 1.7 before and a target of 3. The profile is now flat: filling
  columns, dictionaries, deltas and statistics take 6 to 8% each, and zstd 14%. The old format used Highway's vectors, and these loops do not yet.
- On one busy machine, CSV from `patchcensus patches` is slower than it was, since the client decodes Parquet first.
- **A map in degrees misses the 10 bytes.** Each patch has its own true area and perimeter, and these are doubles whose digits
  must equal the CSV's. São Tomé's 12,921 patches took 20.7 bytes each in the first version, of which those two columns were 16.3.
- Tables that 0.1 stored are not read. That would have kept the whole old decoder, for tables that expire in 30 days.
- A flipped bit in a downloaded file's pages fails zstd's checksum in any reader. Parquet has no checksum for the footer.
- `patchcensus patches` resumes within one run, and leaves no partial file for a later run. `curl -C -` can do that.
- The reader was fuzzed under ASan and UBSan with 2.3 million files and 1.4 million lists of pages, and nothing was found.

## Ordering the rows by size

On real machines the wait for the continent's table followed its bytes. Half of it went on writing them to the store, with the workers 7% busy,
and half on the download, at the 290 MB a second that the client's link gave. And the table had grown to 7 bytes a patch, since a fold lists
patches by their fate, where a graph had listed them by size.

Four of the seven columns follow from a patch's size. So each page of 16,384 rows now goes through two counting sorts, by row and then by size.
These are bytes a patch, for 2 million patches of `continent`:

| Order within a page | `class` | `row` | `col` | The four of size | All |
|---|--:|--:|--:|--:|--:|
| As they come | 0.01 | 1.45 | 1.65 | 4.04 | 7.16 |
| By class, then by size | 0.01 | 1.31 | 1.68 | 1.57 | 4.57 |
| By size, but from 8 cells on only by its power of two | 0.22 | 0.72 | 1.67 | 1.90 | 4.52 |
| **By area, and under 32 cells by perimeter too** | 0.22 | 1.18 | 1.68 | 1.22 | 4.30 |

Ecuador went from 6.5 to 4.1, and Rhode Island from 5.9 to 3.7. São Tomé, in degrees, only went from 21.4 to 20.0. What is left is mostly
each patch's place, which no order can remove. `run` does not sort what it writes as CSV or as points.

The continent's table, of 520 to 620 million rows, on eight machines of 8 cores with a store of three small ones. The versions took turns, and
pyarrow read every table and found the result's digest.

| | Before | Ordered |
|---|--:|--:|
| GB | 3.7, 3.6, 4.2, 3.7 | 2.2, 2.4, 2.2 |
| The job, s | 14.2, 13.9, 14.2, 12.6 | 8.6, 9.4, 9.8 |
| Until the file is held, s | 28.5, 27.3, 29.0, 26.9 | 17.3, 18.0, 17.8 |
| Core-seconds | 41, 42, 47, 42 | 49, 51, 51 |
