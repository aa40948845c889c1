# Reading it again

With every test passing, we read the whole source again and asked of each input who may write it.
We found wrong numbers from nested VRT files, and requests that could exhaust a node or make it open a URL.
This entry lists each finding with its fix.

The suite was green, and the fault campaign had held. Then we read all of `src/` once, as someone who
had just arrived, asking of each input who may write it. The faults of machines had been well tested.
What we found lay in what a user can send, and in odd files.

Unless it says otherwise, each has a test that failed before the fix. The figures are from one run
each, on a busy 32-core Xeon.

| What was wrong | How it showed | The fix |
|---|---|---|
| The gaps of a VRT mosaic inside another VRT were counted as class 0. **A wrong number.** | Three tiles of 100 cells gave 1,000 cells and a fourth patch. | A piece that is a mosaic brings its gaps (6003bb1, *the gaps of a mosaic within a mosaic are no-data*). |
| An uploaded manifest may hold any text as its CRS, and GDAL takes such text for a URL or a file's name. | The code that a control node runs for regions and labelled maps fetched the URL, and read the file. | Only WKT and plain codes are read (bbc138a, *a map's CRS is never a URL or a file*). |
| A failed import's reason repeated the signature in its URL, which its request leaves out. | Anyone with the job's id saw it, and it was logged. | The same commit. |
| Opening a GeoTIFF with huge blocks took 1 KB for each row that it claimed. A control node opens it. | A sparse file of 2²⁷ rows asked for 139 GB. | The same commit: the list grows as rows are read. |
| GeoJSON was allowed six times its length in memory, but `{},` takes thirty. | 90 MB of it took a node to 2.9 GB, and 320 MiB were allowed. | The values are counted first: 110 MB and a 413 (25c5aa0, *count what GeoJSON takes once parsed*). |
| A manifest could give NaN as the size of a cell, or 4 GB as that of a pack. | The decoder took both. On paper, the first makes a ledger record that no node can read, which stops the collector. | Both are refused (08532b8, *refuse a manifest whose cell size is no number*). |
| The queue had a ceiling on jobs, and none on their bytes. | With 3,600 pending requests of 64 KB, a restart took 35 s. | A long request counts as several jobs (d668cc0, *a long request takes several places in the queue*). |
| Each of 13,000 names of metrics was looked up on the logic's thread. | Four clients got 20 to 26 refusals a second in all. The test came with the fix. | At most 256 (3b6f5a1, *a job names up to 256 metrics*). |
| A download that had lasted 30 s was given up after one round of the servers, however well it went. | With one server, at its first break. | It goes on while it gets further (c00f5d0, *a long download goes on*). |
| Any path under `/dev/` was taken for a device. | `--patches /dev/shm/p.gpkg` wrote CSV. | 9ce37a2, *a patch table under /dev/shm is a file*. |
| A relative `ca_file` started from the working folder, unlike the configuration's other paths. | | 0ef4f2e, *the store's ca_file starts from the configuration's folder*. |

A job that crashes its control node has [a section of its own](ledger-and-takeover.md#a-job-that-crashes-its-driver).

## The clients and the API, once more

A later reading took in the Python package, the page, the tests and the benchmarks too.

| What was wrong | How it showed | The fix |
|---|---|---|
| `run --patches a.gpkg --regions-out a.gpkg` wrote one file over the other. **A lost output.** | Status 0, and a file without the patches. | It is refused (c9f8a25, *one kind of output file*). |
| urllib3 1.x takes a body that is shorter than its `Content-Length` for the whole. | Where a node died in mid-answer, Python raised a JSON error and asked no other node. | The length is enforced (0d3a3e8, *an answer that is cut short is asked for again*). |
| Python trusted a download's last chunk alone, where the program also counts rows and bytes. | A stream without chunks, as a proxy may pass it on, gave a shorter table. | The same commit. |
| `nodata` took the place of the value that marks an array's masked cells. | A refusal that named the value 65536. | The same commit. |
| Each connection held its whole answer until the client had read it. | On paper, 130 stalled downloads of a 64 MiB set of regions fill a node's 8 GB. The test came with the fix. | 2 GiB in all, and then 503 (bf976d1, *a ceiling on long answers*). |
| Nothing limited the bytes of a user's maps. | The test came with the fix. | `max_map_bytes_per_user` (e23e5d5, *a ceiling on the bytes of a user's maps*). |

## The single machine, once more

The labelers, the graphs, the chips and the metrics showed nothing. The wrong numbers were again in VRTs,
where GDAL makes up a zero for any cell that no source covers.

| What was wrong | How it showed | The fix |
|---|---|---|
| A VRT that warps, resamples or rescales a mosaic counted its gaps as class 0. **A wrong number.** We had thought that a no-data value on the outer VRT was enough, but the zeros are made further in. | Of 399 random chains of `gdalbuildvrt`, `gdal_translate` and `gdalwarp` over tiles without class 0, 114 reported that class. | It is refused at once, by how the VRTs are built (4f921b1, *refuse a VRT whose gaps would count as class 0*). Of 1,597 such chains, 526 are now refused and none reports it. That was a throwaway script. |
| So did a piece that is smaller than its place, as when a tile has been replaced. **A wrong number.** | A tile of 100 cells gave 120. | It is refused when first read (651ffbd, *refuse a piece that is smaller than its place*). |
| A cell of 10⁻¹⁴ or 10²⁹⁹ m was imported. | Nothing could then read the manifest. | Such a map has no sizes (05436b2, *cells of an absurd size have none*). |
| The first two still passed if the inner VRT's name lacked `.vrt`, or the small piece lay beneath a warp. **Wrong numbers.** | Three cases in `test_inputs.py`. | A VRT is known by its first bytes (35d419e, *a VRT is known by its bytes, …*). Our first try at that hung on a named pipe, which the test of an interrupted import caught. |
| A GeoTIFF written over another kept the old one's `.aux.xml` and `.ovr`. | The old no-data value hid a class of the new map. | They go with their file (the same commit). |

We refuse rather than find those gaps, since that would take a copy of GDAL's resampling that agrees with it
to the cell.

Several ideas had more than one home, and now have one: zstd had four (9e967b3, *one home for zstd*), the
geotransform five (9ea0e73, *a geotransform is applied in one place*), and the checking of sections two (95e1c5e,
*graphs and chips share how their sections are read and checked*). On a map of 300 M cells, imports kept their
bytes and results their digits. In eleven kinds of job, seven times each in turns on one thread of a busy 32-core
Xeon, the median CPU time moved by -3% to +5%, and the least by -3% to +3%.

## Wrong guesses

- We expected a full queue of long requests to keep a restarted cluster down for good, since a poll has
  4 s at most. It came back, slowly.
- We expected synthetic maps of absurd shapes, such as 1 x 2³¹, to crash the node that checks them. None
  of the eight that we tried crashed the program.
- We expected the new labelers to hide a wrong answer. Random maps, with up to 255 classes, in degrees
  or metres, under random reclasses, windows, grids and polygons, were run from the GeoTIFF, from an
  import and by `verify`. In 5,035 jobs on four commits, the last 1,165 of them on 93fc317, every result
  and every patch table agreed. That was a throwaway script, and it used no cluster.

## Left as it is

- A piece on a server that is named like a TIFF is not looked into, in case it is a VRT with gaps of its own.
- WKT can name a grid file, which PROJ would look for on the node. It is not fetched over a network
  unless PROJ has been told to.
- The ceiling on a user's maps is checked as an import is accepted, before its size is known. So imports
  that are queued together can pass it. Results have no ceiling, only an expiry.
- An ended job keeps its request in the ledger, and nothing limits how many one user leaves there.
- An uploaded legend may be as long as a manifest, and every result repeats its names.
- The Python client widens an array before it marks masked cells, since NumPy 2 would wrap the mark round
  to class 0. We have only NumPy 1 here, so that is unproved.
