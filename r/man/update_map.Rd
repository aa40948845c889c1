\name{update_map}
\alias{update_map}
\title{A new map from an old one}
\description{Imports a map again, with some cells replaced by corrected tiles, and then by edits. It needs the program.}
\usage{
update_map(x, to, tiles = NULL, edits = NULL, reclass = NULL, fill = NULL, overwrite = FALSE,
           tile_nodata = NULL, as_is = FALSE, ...)
}
\arguments{
  \item{x}{An imported folder, or a \code{\link{cluster_map}}.}
  \item{to}{A new folder, or a name on that cluster.}
  \item{tiles}{Rasters on the old map's grid, as for \code{\link{census}}. Each replaces the cells for which it has data.}
  \item{edits}{Shapes with a column \code{class}, as in \code{\link{census_options}}.}
  \item{reclass, fill, as_is}{For the tiles.}
  \item{tile_nodata}{Whether to \code{"keep"} or \code{"erase"} the old cells beneath a tile's no-data. Without it, such a tile is refused.}
  \item{...}{\code{burn}, \code{loss_year} and \code{years}, as in \code{\link{census_options}}.}
  \item{overwrite}{Whether to replace a cluster's map of that name.}
}
\value{The new map, invisibly.}
