\name{census}
\alias{census}
\title{Landscape metrics of a map}
\description{Labels every patch of a categorical map, and reports its class and landscape metrics.}
\usage{census(x, ...)}
\arguments{
  \item{x}{A \code{SpatRaster}, or anything that \code{terra::rast} takes; the path of a raster, a
    folder of tiles or an imported folder; a pattern such as \code{"cover_*.tif"}; a \code{\link{cluster_map}};
    or a list of these. Each
    layer is a map of its own.}
  \item{...}{Named \link[=census_options]{options}, such as \code{connectivity = 4}.}
}
\details{
  A \code{SpatRaster} that is unchanged since it was opened is read from its file, however large.
  Any other is first written to a temporary file.

  An object is counted as it stands, and whatever you filled in is data. If it cannot show that its no-data
  or its class numbers survived, as after a comparison in \pkg{stars}, the error lists the classes that
  would be counted. Confirm them with \code{as_is = TRUE}, which every function takes.

  \code{regions} is an \code{sf} object or geometry, a \code{SpatVector} or a file, in any CRS. Regions are named
  by the column \code{region_field}, or else by the column \code{name}, or else by their row numbers.
  In a file, the case of a field's name does not matter.
  With \code{radii} they are points, and each buffer is named like \code{"A 500m"}.

  A \code{bbox} may be the extent of \pkg{terra} or the bounding box of \pkg{sf}. If its numbers or
  those of a \code{window} have names, they are read by those names.

  On this machine there are six more options: \code{band} and \code{nodata} for a path, \code{crs} or
  \code{cell_size} (in metres) for a map that does not state its unit, \code{fill}
  for padding that is not declared as no-data (its values, or \code{"none"}), and \code{threads}. On a cluster, \code{region_set} names regions that the cluster keeps.

  Errors have the class \code{patchcensus_error}, and warnings \code{patchcensus_warning}.
}
\value{A tibble with the columns of \pkg{landscapemetrics}: \code{layer}, \code{level},
  \code{class}, \code{id}, \code{metric} and \code{value}. With regions or a grid, it also has
  \code{region}. Layers are numbered in order, but keep their names if \code{x} is a pattern, a \code{cluster_map} of
  several maps, or a path with \code{band = "all"}.}
\seealso{\code{\link{calculate_lsm}}, \code{\link{patch_table}}, \code{\link{query}}}
\examples{
if (nzchar(find_program()) && requireNamespace("terra")) {
  land <- terra::rast(volcano \%/\% 20, crs = "EPSG:2193", extent = terra::ext(0, 610, 0, 870))
  census(land, metrics = c("np", "ed"), reclass = c("4" = 5, "9" = NA), fill = "none")
}
}
