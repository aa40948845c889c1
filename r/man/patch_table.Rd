\name{patch_table}
\alias{patch_table}
\alias{patch_polygons}
\alias{patch_links}
\alias{patch_map}
\title{Every patch, as a table, polygons or a map}
\description{\code{patch_table} lists the patches, and \code{patch_polygons} adds their outlines.
  \code{patch_links} lists the pairs of patches that lie close together.
  \code{patch_map} gives each cell its patch's id or size.}
\usage{
patch_table(x, ...)
patch_polygons(x, ...)
patch_links(x, radius, ...)
patch_map(x, with = "id", filename = tempfile(fileext = ".tif"), overwrite = FALSE, ...)
}
\arguments{
  \item{x}{As for \code{\link{census}}. \code{patch_map} takes one layer.}
  \item{radius}{The longest link, in cells or with a unit, as in \code{"500m"}.}
  \item{with}{What each cell holds: a value of the \link[=census_options]{option} \code{labels}.}
  \item{filename}{The GeoTIFF to write.}
  \item{overwrite}{Whether to replace that file if it exists.}
  \item{...}{Named \link[=census_options]{options}. Use \code{min_area} to keep a large map's table
    small enough for memory.}
}
\value{\code{patch_table} gives a tibble with a row for each patch. Its \code{row} and \code{col} are
  those of the patch's first cell, counted from 0. \code{patch_polygons} gives the same as an \code{sf}.
  \code{patch_links} gives a tibble with a row for each
  pair, whose \code{from_id} and \code{to_id} are the \code{id} of those tables, if they are given a
  \code{radius} too.
  \code{patch_map} gives a \code{SpatRaster}.}
