\name{patch_table}
\alias{patch_table}
\alias{patch_links}
\alias{patch_map}
\title{Every patch, as a table or a map}
\description{\code{patch_table} lists the patches, and \code{patch_links} the pairs of them that lie close
  together. \code{patch_map} gives each cell its patch's id or size.}
\usage{
patch_table(x, ...)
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
  those of the patch's first cell, counted from 0. \code{patch_links} gives a tibble with a row for each
  pair, whose \code{from_id} and \code{to_id} are the \code{id} of \code{patch_table}.
  \code{patch_map} gives a \code{SpatRaster}.}
