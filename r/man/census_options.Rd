% Written by `./dev generate`. To change an option, edit its declaration in src/.
\name{census_options}
\alias{census_options}
\title{The options of a census}
\description{Every function that takes a census takes these by name. Write a list as a vector, as in
  \code{metrics = c("np", "ed")}. Write rules as a named vector, as in
  \code{reclass = c("10" = 1, "80" = NA)}, where \code{NA} is no-data, or as a matrix of two columns.
  Write groups as a named list, as in \code{group = list(forest = 23:25, other = "*")}.
  The outputs come from \code{\link{patch_table}} and \code{\link{patch_map}}.}
\section{Options}{\describe{
  \item{\code{connectivity}}{With 8, cells that meet at a corner belong to one patch. With 4 they do not. Default: 8.}
  \item{\code{reclass}}{Regroups the classes, once: 10=1,20..40=2,80=nodata,9=background. Other classes stay as they are, unless there is a rule such as *=0. A range may be open, as in 30.., or lack its upper end, as in 0..<0.5.}
  \item{\code{group}}{In place of a reclass, named groups of classes: forest=10,95 and other=*. They are numbered from 1, and a class in no group is no-data.}
  \item{\code{legend}}{Names and colours for the map's classes: a CSV file, a QGIS style, or one of worldcover, nlcd, corine, cci, dynamicworld, mapbiomas, esri, glc_fcs30d, tmf.}
  \item{\code{loss_year}}{Makes a layer for each of the years. Where this raster holds n > 0, the cell has that class from n years after the first on.}
  \item{\code{years}}{The years of the loss, such as 2000..2025.}
  \item{\code{burn}}{Where another raster has these values, or else any data, the cell gets that class, as in alerts.tif:1..=40. On a cluster, it names an imported map.}
  \item{\code{edits}}{Polygons and lines that are burnt into the map in order, before the reclass. Each has a field class, and a line may have a width in metres. In a change, they edit the later map.}
  \item{\code{mask}}{Keeps only the cells where another raster has these values, such as dem.tif:..<500, or else any value but 0. On a cluster, it names an imported map.}
  \item{\code{barriers}}{Lines or polygons, such as roads, that no patch crosses. The cells that they touch become background, unless they are no-data.}
  \item{\code{barrier_width}}{The whole width of the barriers' lines, such as 20m.}
  \item{\code{mmu}}{A minimum mapping unit, such as 0.5ha or 6cells. The map's smaller patches are replaced before anything is counted.}
  \item{\code{mmu_fill}}{What replaces them: nodata, which is the default, background, a class after the reclass, or in a census their largest neighbour.}
  \item{\code{window}}{Treats this rectangle of cells as the whole landscape: column, row, columns, rows.}
  \item{\code{bbox}}{A window in the map's own coordinates. It takes the cells whose centres lie within it.}
  \item{\code{regions}}{Polygons. Those with the same name are one region, which is a landscape of its own.}
  \item{\code{region_field}}{The field that names a region; by default "name".}
  \item{\code{region}}{Counts only the regions with these names, out of a file or a set of regions.}
  \item{\code{invalid}}{What becomes of regions that are not valid; by default the job is refused.}
  \item{\code{region_table}}{A table with a row for each map, region and class, in place of the result's regions. It takes millions of them.}
  \item{\code{radii}}{Takes points in place of polygons, and makes a region of the cells within each of these distances of each point: 500m,1km.}
  \item{\code{grid}}{Square regions with this side, in cells or with a unit: 500, 300m, 5km.}
  \item{\code{grid_origin}}{A point that the grid's lines pass through, in the map's own coordinates. On a projected map, a side in metres is then not rounded to cells.}
  \item{\code{metrics}}{Names, or the groups default, cores, measures and medians. The group all is the default ones with their medians, and everything is every metric. `patchcensus metrics` explains them.}
  \item{\code{medians}}{Also reports exact medians.}
  \item{\code{count_boundary}}{Counts no-data and the map's edge in te and ed.}
  \item{\code{contrast}}{Weights of pairs of classes, for cwed, teci and econ: 10:20=0.3. Other pairs weigh 1.}
  \item{\code{radius}}{How far prox, simi, connect and links look, in cells or with a unit: 10, 500m, 2km.}
  \item{\code{gap}}{Patches of a class that come within this distance count as one, in np, pd, lpi, mesh, eca, division, split and the statistics of area: 10, 500m, 2km.}
  \item{\code{similarity}}{Weights of pairs of classes, for simi: 10:20=0.5. Other pairs weigh 0.}
  \item{\code{max_classes}}{The number of possible classes, for rpr.}
  \item{\code{edge_depth}}{Also reports core areas, which lie this far inside patches: up to 100 steps from cell to cell, or a straight distance such as 100m. Naming a core metric implies 1.}
  \item{\code{convention}}{Whose definition holds where the two programs differ; by default FRAGSTATS's.}
  \item{\code{map_units}}{Takes areas and lengths as they are on the map, however its projection distorts them, as FRAGSTATS does. A map in degrees is still measured on the ground.}
  \item{\code{tile}}{Labels the cells in tiles of at most this side. It never changes the answer.}
  \item{\code{no_reuse}}{Uses no remembered summary or answer, for benchmarks. It never changes the answer.}
  \item{\code{patches}}{A table of every patch.}
  \item{\code{polygons}}{The patch table with each patch's outline, as a multipolygon.}
  \item{\code{links}}{A table of the pairs of patches of one class that lie within the radius of each other, with their distances.}
  \item{\code{patch_metrics}}{More columns for the patch table and the polygons: names, or all.}
  \item{\code{min_area}}{Leaves patches of fewer hectares out of the tables. Metrics still count them.}
  \item{\code{min_cells}}{Leaves patches of fewer cells out of the tables.}
  \item{\code{patch_classes}}{Keeps only these classes in the tables.}
  \item{\code{geoparquet}}{Gives each patch a point in the table's Parquet file: the centre of its first cell.}
  \item{\code{labels}}{A map in which each cell holds its patch's id, or else its area, its cells or a patch metric.}
  \item{\code{largest}}{Keeps only so many of the largest patches of each class, and of each region, in the tables.}
  \item{\code{at}}{Points. The patch table then has a row for each, with its name and the whole patch beneath it.}
}}
