\name{query}
\alias{query}
\alias{plot_trend}
\title{A place in many years}
\description{\code{query} asks a cluster for the metrics of one map or of several. It gives the numbers of
  \code{\link{census}} in one request, and the cluster keeps nothing. \code{plot_trend} draws one metric
  through the layers of such a table.}
\usage{
query(x, ..., patches = FALSE, visitor = NULL)
plot_trend(table, metric = NULL, of_class = NULL, ...)
}
\arguments{
  \item{x}{Names of maps, or patterns such as \code{"cover_*"}; a \code{\link{cluster_map}} of those; or a list
    of maps on one cluster.}
  \item{...}{For \code{query}, named options as in \code{\link{census}}. For \code{plot_trend}, arguments of
    \code{\link[graphics]{matplot}}.}
  \item{patches}{Whether to give the rows of \code{\link{patch_table}} in place of the metrics. That takes one map.}
  \item{visitor}{Who asks, in a portal. Its visitors then take turns within its share of the cluster.}
  \item{table}{From \code{query} or \code{\link{census}}.}
  \item{metric}{By default \code{pland}, or else \code{ed}, or else the table's first.}
  \item{of_class}{One class. With regions and no class, the lines show each region's whole landscape.}
}
\details{A query that costs too much is refused; give \code{\link{census}} a \code{cluster_map} then.

  The plot has a line for each region, or without regions for each class. Layers whose names differ only in
  a number are spaced by that number. A line has a gap where the table has no row or an \code{NA}.}
\value{\code{query} gives the tibble of \code{\link{census}}, with each map's name in the column \code{layer}.
  With \code{kind = "change"} and two maps, it gives the tables of \code{\link{compare_maps}}.
  \code{plot_trend} invisibly gives what it drew, as a matrix with a row for each layer.}
