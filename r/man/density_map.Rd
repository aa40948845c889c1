\name{density_map}
\alias{density_map}
\title{Maps of a moving window}
\description{\code{density_map} gives each forest cell the percentage of forest in a square around it.
  For the means alone, use \code{census(x, kind = "density", forest = , side = )}.}
\usage{
density_map(x, forest, side, filename = tempfile(fileext = ".tif"), overwrite = FALSE, ...)
}
\arguments{
  \item{x}{One layer, as for \code{\link{census}}.}
  \item{forest}{The classes that count as forest.}
  \item{side}{The side of the square, as an odd number of cells.}
  \item{filename}{The GeoTIFF to write.}
  \item{overwrite}{Whether to replace that file if it exists.}
  \item{...}{Further named options, such as \code{reclass}, \code{bbox} or \code{measure = "fac"}.}
}
\value{A \code{SpatRaster}. In a map of density, cells that are not forest hold 101.}
