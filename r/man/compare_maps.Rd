\name{compare_maps}
\alias{compare_maps}
\title{The change between two maps}
\description{Compares two maps on one grid: the area that went from each class to each other, each
  metric's difference and, on request, the fate of each patch.}
\usage{
compare_maps(before, after, fates = FALSE, ...)
}
\arguments{
  \item{before, after}{One layer each, as for \code{\link{census}}.}
  \item{fates}{Whether to list every patch of both maps as lost, new, split, merged or continued.}
  \item{...}{Further \link{census_options}, such as \code{reclass} or \code{metrics}, but no regions.}
}
\value{A list of tibbles: \code{transitions}, in which the class \code{NA} is no-data;
  \code{differences}, in which it is the whole landscape; and \code{fates} if it was asked for.}
