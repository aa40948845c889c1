# Many plots from Python and R

For 100,000 plots, the clients took 9 to 27 s round a job of 1.3 s. They now treat shapes and results as columns, and the program reads their files.

## Where the time went

| Step | Before | Now |
|---|---|---|
| A table of polygons goes out | A GeoPackage on this machine, and for a cluster a dict or a list for each feature | One text with WKB, joined from pieces, for both |
| A file of polygons goes out | geopandas or sf read it, after checks that repeated the program's | `shapes --with-table` reads it, and the client passes the text on |
| The result, 53 MB of JSON, comes in | Some million objects | `columns` makes 17 MB of lists of it |
| The tables | A dict or a call for each row | Indexing of whole columns |

Processor seconds of the client's own process, by `bench/many_plots.py` with three metrics. These are single runs on three cores of a busy machine.

| | Python before | now | R before | now |
|---|--:|--:|--:|--:|
| A table, here | 14.9 | 1.1 | 14.9 | 4.4 |
| A table, on a cluster | 9.2 | 1.3 | 23.3 | 2.7 |
| A file, here | 10.0 | 0.7 | 11.8 | 2.6 |
| A file, on a cluster | 13.9 | 0.9 | 26.9 | 2.2 |

Each by itself:

- Python's collector of cycles took 2.4 of the 3.1 s of `json.loads`, so it is paused meanwhile. Part of that returns later, when it meets the new objects.
- With tables made by columns from parsed objects, Python still took 2.1 s for the result, and R 5.7 s, half of it in its collector. `columns` takes 0.9 s of user time, on several threads.
- shapely 1.8 takes 0.37 s for the WKB with one writer for all shapes. R encodes all its WKB as base64 in one call, and cuts that apart.

## What we weighed and dropped

| Option | Why not |
|---|---|
| `--format csv`, or a table of regions | R does not round decimals correctly to the last bit. Python's `.document` would be missing. |
| Columns from the control node | It would parse what it now only passes on. A machine without the program parses the objects instead. |
| C code in the packages | They install without a compiler today. |

A result with layers is still parsed as objects.

## Files without the program

The clients no longer repeat the program's checks of GeoJSON and of damaged files, which were some 550 lines. A machine that only talks to a cluster has no program.
Refusing every path there would break scripts, so such a file counts as geopandas or sf reads it.

The clients still put a saved output in place themselves. That must work without the program too, and what it guards against, such as a stale `.ovr`, is the same there.
