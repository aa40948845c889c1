\name{morphology_map}
\alias{morphology_map}
\title{A map of a forest's morphology}
\description{Divides the forest into core, edge, perforation, islet and margin. For the summary alone,
  use \code{census(x, kind = "morphology", forest = )}.}
\usage{
morphology_map(x, forest, edge_width = 1, filename = tempfile(fileext = ".tif"),
               overwrite = FALSE, ...)
}
\arguments{
  \item{x}{One layer, as for \code{\link{census}}.}
  \item{forest}{The classes that count as forest.}
  \item{edge_width}{A number of cells, or a length such as \code{"100m"}.}
  \item{filename}{The GeoTIFF to write.}
  \item{overwrite}{Whether to replace that file if it exists.}
  \item{...}{Further named options, such as \code{connectivity}, \code{reclass} or \code{bbox}.}
}
\value{A \code{SpatRaster} with 17 for core, 3 for edge, 5 for perforation, 9 for islet, 1 for margin,
  100 for background in a hole of a core, and 0 for other background.}
