# Legends, sites and study areas as people save them

## The problem

Files that public projects ship, and tables laid out as R, pandas and ArcGIS save them, showed two kinds of fault in 0.3.0.

- **Silent.** A legend with unknown titles was read from columns 1 and 2. R's `write.csv` puts row numbers there, so classes got each other's
  names. A shapefile with an empty `.prj` was taken to be in the map's CRS, which moved an ED50 plot by 220 m. A folder of KML lost its
  subfolders, and a `null` in GeoJSON lost its ring.
- **Refused.** A CSV of longitudes and latitudes, a zipped shapefile, a polygon without a name, and the outlines from `gdal_polygonize -8`.

## Tables

| Option | Outcome |
|---|---|
| Our own splitter, with more titles | It is what failed. It also had to learn tabs, old Macs' line ends and quoted line breaks. |
| GDAL's CSV driver | Not built. In GDAL 3.6 it takes the separator from the first line and the header from the first row, and has no option for a separator. A title above the table, Excel's `sep=;` and QGIS's two opening lines all defeat it. |
| GDAL's line parser, `CSVReadParseLine2L`, which that driver uses | Chosen. It does the quoting and the line ends, and gives us rows of text. A sheet or a `.dbf` gives the same rows through its driver. |

So `raster/text_table` serves legends and sites alike. A CSV file in which GDAL finds a WKT column is still read by the driver, which heeds its `.csvt`.

A legend's columns are chosen by a series of preferences, each of which narrows the candidates: a known title, no repeats, an `id` that does not just number the rows.
If two differing columns are left, we ask. `code` beside `value` is such a case, though 0.3.0 took `code`: in CORINE's tables the map holds the value.
One wrong guess of ours: a column titled `value` with numbers that we could not read, such as `1E+01`, was passed over, so that an `id` would have won. It is now refused.

**Encodings.** Windows-1252 cannot be told from Windows-1250 or -1251 without guessing. A legend that is not in UTF-8 is therefore refused, with the remedy.
Regions' names in Latin-1 worked in 0.3.0, so they still do, with a warning.

## Rings that touch themselves

On twenty random maps of 40 x 40 cells, `gdal_polygonize -8` (GDAL 3.6) wrote 1,178 polygons. GEOS refused 452 for "Ring Self-intersection" and 14 for "Interior is disconnected".
Our scan uses the even-odd rule, so it needs no repair of them.

GEOS names only the first flaw, so its message alone would let a true crossing through. Comparing areas with `MakeValid`'s result would refuse two lobes that meet at a vertex and
turn opposite ways, though their inside is not in doubt; we did not build that. We chose to node the rings with a union, and to accept them if that adds no vertex and drops no edge.
Only polygons that GEOS has refused pay for it.

## Features without names

Asking for `--region-field` is right when a layer has a better field, but ArcGIS's `Id` is often 0 throughout, and then no answer keeps the features apart. R already numbered them.
Now every client does, and the program's warning lists the fields. A GeoDataFrame is named by its index, as a GeoSeries is: we first numbered it from 1, and a join with the frame was then off by one row.
A cluster's set is not numbered: it keeps one field, so a job that names another is a mistake.

Numbering exposed one silent loss. If every member of a collection says `"type": "feature"`, GDAL 3.6 drops the properties. That is now refused.

## The clients

Python and R read regions with their own GDAL. Writing the table reader twice more would have tripled it, so they call `patchcensus shapes` for the files that they cannot read
themselves. They check a `.prj` and a `null` on their own, because a client of a cluster may lack the program, and those two faults are silent.

## Options that misled

- `--min-area` without a table is refused when a job is submitted, and not when it is parsed, since a cluster parses its stored jobs again.
- The advice for too large a grid no longer names `--window`, under any metrics: a user may add `mesh_cbc` later.
- The table of regions always shows classes. It stops at 10,000 regions, since it is laid out in memory and a grid can have millions of such rows.
