\name{density_map}
\alias{density_map}
\alias{focal_map}
\title{Maps of a moving window}
\description{\code{density_map} gives each forest cell the percentage of forest in a square around it.
  For the means alone, use \code{census(x, kind = "density", forest = , side = )}.
  \code{focal_map} gives each cell a metric of the window around it.}
\usage{
density_map(x, forest, side, filename = tempfile(fileext = ".tif"), overwrite = FALSE, ...)
focal_map(x, metric, filename = tempfile(fileext = ".tif"), overwrite = FALSE, ...)
}
\arguments{
  \item{x}{One layer, as for \code{\link{census}}.}
  \item{forest}{The classes that count as forest.}
  \item{side}{The side of the square, as an odd number of cells.}
  \item{metric}{The name of a metric that needs no patches, such as \code{"shdi"} or \code{"ed"}.}
  \item{filename}{The GeoTIFF to write.}
  \item{overwrite}{Whether to replace that file if it exists.}
  \item{...}{Further named options, such as \code{reclass}, \code{bbox} or \code{measure = "fac"}.
    \code{focal_map} needs a \code{side} or a \code{radius}, and takes \code{of_class} and \code{stride}.}
}
\value{A \code{SpatRaster}. In a map of density, cells that are not forest hold 101.}
