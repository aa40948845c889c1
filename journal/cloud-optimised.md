# Cloud-optimised maps

Our GeoTIFFs had their directories last and their overviews mixed in, so GDAL's validator refused them, and only the command line gave them a style.
Each stored part now holds one level, and the root puts the parts in order. No tile is decompressed, and the processor time did not rise.
The style is stored with the result, so the command line, Python, R and the page all show the same colours.

## The order

A cloud-optimised GeoTIFF has its directories first, then the smallest overview, and the full size last. Within a level the tiles may lie in any order,
unless the file promises more. That freedom is what lets workers go on writing independently.

On a cluster the file exists only as a list of parts, so the change is a sort of that list. A task now stores up to three parts where it stored one.

On one machine, the overviews' size is unknown until the end. The options:

| | |
|---|---|
| Leave room for the overviews as if they did not compress | For a labelled map, that gap would be half as large as the file. |
| Write the full size in place, and move its first parts to the end to make room | It copies least, but is a second way to order a file. |
| **Spool all parts, and copy them in the order that the cluster uses** | One more copy through the page cache. Each part's room is freed as it is copied. |

I feared that the copy would show. For a labelled map of 256 M cells and 46 MB, three runs each in turn on a busy machine, the processor time was
3.95 to 4.11 s before and 3.79 to 4.08 s after. A file that does not fit the page cache is written twice, which I did not time.

The overviews still stop at 1:32, [as each of their tiles comes from one block](labelled-map.md#one-file-or-a-vrt-over-many). They now begin above 512 cells,
and not 4,096, since the validator asks for that.

## The style

The command line used to work the style out again after a download, which needed the map to exist still. Python and R would each have needed
a copy of that code. Now the root stores the style as one more small output, and clients only fetch it. It can also depend on the result,
so a metric without a usual range is shaded over the range that it has.

QGIS reads that style only from a file beside the raster, and a raster that is opened by its URL has none. So maps of bytes also hold a TIFF palette.

## The page

The control nodes could have drawn pictures of a job's map, as they do of an imported one. But the file is now made to be read by ranges, so the page
reads it, and takes its colours from the same style. OpenLayers has a reader of GeoTIFFs, whose zstd needs WebAssembly. The page's security
policy forbids that, and we kept the policy. The page instead has a hundred lines that read only our own kind of TIFF, and a zstd in plain JavaScript.
