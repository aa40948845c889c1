# Several maps in Python and R

One farm in 40 years should take 25 ms from Python, of which the HTTP call may have 15.

## Where the time goes

The maps were 40 years of `country` at 2,000 x 1,500 cells, and each query had a new circle of about 1 km across. The cluster and the
client shared four cores of a busy machine. Each figure is the median of 60 calls, and a range covers three such runs.

| ms | Default metrics | `pland` and `mesh` |
|---|--:|--:|
| The HTTP call alone, on a kept connection | 22 to 26 | 17 to 22 |
| `Client.query` with a shapely geometry | 33 to 38 | 24 to 31 |
| The same with a GeoDataFrame of one row | 41 to 44 | 32 to 38 |
| Of those, parsing the JSON | 8 to 9 | 4 to 5 |
| Of those, the health check | 1.7 | 1.4 |
| Then `.trend()` | 1.4 | 1.3 |
| Then `.tidy()` | 12 to 14 | 3 to 4 |

The target is not met reliably. Python adds 7 to 12 ms, and most of that is parsing an answer of 200 to 500 kB. So the next gain is a shorter answer.

- **A lone geometry does not go through geopandas.** That saves 7 to 8 ms.
- **A table is made on first use, and in one step.** Joining 40 small tables with `pandas.concat` took 38 to 66 ms for `.classes`. One table from all rows takes 3 to 6.
- **The JSON is parsed at once.** Putting that off would look faster, but every use of the result needs it, and the warnings would come late or never.
- **The health check stays.** A query may take a minute, so without it a frozen node would cost a minute and not 0.6 s.

R's `query` took 38 to 40 ms (the median of 15, for one circle). It opens a connection for each request, since forked sessions would share a kept one.

## One command or many

Files go to the program together, which then places the regions once. Python's arrays go one by one: a cube may be lazy and larger than the
temporary folder, and `nodata="none"` needs other flags for a step that has a mask than for one that has none.

R sends a `SpatRaster` in one command if its layers are a whole stack, or all have the same band number. A stack of 40 bands of 300 x 200 cells
took 7.1 and 7.5 s with a command for each band, and takes 1.5 and 1.6 s, with an identical table. Any other choice of bands goes one by one.

R's column `layer` stays a number for a list or a `SpatRaster`, as scripts and landscapemetrics expect. It has names only where the caller
could not know what the numbers mean, as with a pattern, and in `query`.
