# Options and outputs, declared once

An analysis declares its options and outputs in its own folder, and the commands, the API and the clients follow from that.
A table and a raster are stored in the same way, so one route, one download and one check serve both.
The example on the architecture page was built from that page's text, run on a cluster, and thrown away.

## The problem

A review counted the files that one feature touched. The boolean `count_boundary` was declared in 9 files, and the page
knew 11 of 18 options. The labelled map was spread over 35 files. A control node checked that a raster was whole only if
the result's statistics happened to contain `label_bytes`, so a new raster would have skipped the check in silence.

## Options

| Tried or weighed | Outcome |
|---|---|
| A checked JSON request for new analyses, and `Job` for the census alone | Every analysis wants a reclass and a window. They would have been read twice. |
| An option with a reader and a writer for `Job` | Two functions for each option, and the writer served only to echo the request. |
| **`Job` keeps the checked request, and old options also copy their value to a member** | Chosen. New options need no member. |
| Generating the clients' code while building | Python, R and the manual must be readable in a checkout. So the files are committed, and lint compares them. |
| Each client spelling flags for `run` | Python had rules for writing dictionaries as flags. Now `--job JSON` takes what the API takes. |

A file that registers itself by a static constructor is dropped by the linker from a static library. So CMake writes the
list of analyses, from the folders that hold an `analysis.cpp`.

## Outputs

The plan was to move the labelled map's download onto the code that streams a table's parts. But that download kept
state: it learned where each tile lay as it sent it, and wrote TIFF's directories at the end. It could not serve a range.

Parquet has the same shape, and its footer was already written once, by the job's root. Rasters now do the same. Tasks
pass up about 6 bytes for each tile, and the root stores the directories as the last part. The price is larger answers
near the root: an estimated 8 MB for a continent, whose painting takes far longer than sending that. In return the
raster's own stream, its index object and its file writer are gone, and a raster has ranges and an `ETag`.

The check that nothing is partial now starts from the job's record, which lists the outputs that were asked for. An
analysis that forgets one fails. Completing a raster also refuses a tile that comes twice; before, a repeated block
could hide a lost one, since only their number was compared.

On one machine with 32 cores, three runs each of 1.2 billion cells, before and after, in seconds for three jobs in a row:

| Output | Before | After |
|---|---|---|
| Labelled map | 2.80 to 2.89 | 2.87 to 2.93 |
| Parquet | 0.83 to 0.90 | 0.87 to 0.90 |
| CSV | 0.92 to 0.98 | 0.91 to 1.02 |

Processor time rose by 1.7% over the three together. A likely cause is that a raster's tiles are now copied once more, into parts.
The cluster was not timed.
