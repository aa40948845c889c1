\name{cluster_map}
\alias{cluster_map}
\alias{import_map}
\title{Maps on a cluster}
\description{\code{cluster_map} names a map that a cluster holds. Every function takes it in place of
  a raster, and then needs no program on this machine. \code{import_map} gives a cluster a map, and
  needs the program for anything but the URL of one file.}
\usage{
cluster_map(name, server = Sys.getenv("PATCHCENSUS_SERVER"),
            token = Sys.getenv("PATCHCENSUS_TOKEN"), ca_file = Sys.getenv("PATCHCENSUS_CA_FILE"))
import_map(x, to, overwrite = FALSE, band = NULL, nodata = NULL, fill = NULL,
           as_is = FALSE, crs = NULL, cell_size = NULL, ...)
}
\arguments{
  \item{...}{A \code{reclass}, \code{group}, \code{legend}, \code{burn}, \code{loss_year} or \code{years} for the imported map, as in \code{\link{census_options}}.
    Also \code{to_crs}, \code{to_cell_size}, \code{like}, \code{on_top}, \code{asset} and \code{upload}, as the command \code{import} takes them.}
  \item{name}{The map's name on the cluster. \code{\link{census}} and \code{\link{query}} also take several names, or
    patterns such as \code{"cover_*"}, in one request.}
  \item{server}{The URLs of the control nodes, as a vector or with commas.}
  \item{token}{Your token.}
  \item{ca_file}{The cluster's \file{ca.pem}, if it has a certificate of its own.}
  \item{x}{One layer, as for \code{\link{census}}.}
  \item{to}{A name, or a \code{cluster_map}.}
  \item{overwrite}{Whether to replace a map of that name.}
  \item{band, nodata}{For a path: which band to read, and a no-data value in place of the file's.}
  \item{crs, cell_size}{The CRS, or the width of a cell in metres, of a map that does not state its unit.}
  \item{fill}{Padding that is left out beside the no-data value, or \code{"none"}.}
  \item{as_is}{Confirms an object that cannot show that its classes survived, as in \code{\link{census}}.}
}
\details{A request goes to whichever control node answers. While the cluster is full or out of reach,
  it is repeated for 30 seconds, which never makes a second job. A job that was accepted is awaited
  through an outage of five minutes. An interrupt cancels it.}
\value{Both give a \code{cluster_map}.}
