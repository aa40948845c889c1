\name{rank_candidates}
\alias{rank_candidates}
\title{What each of many polygons would do to the metrics}
\description{Gives each polygon in turn a class, and takes the census that the whole map would then have.}
\usage{
rank_candidates(x, candidates, to_class, ...)
}
\arguments{
  \item{x}{A map, as for \code{\link{census}}.}
  \item{candidates}{Polygons, as for the option \code{regions}.}
  \item{to_class}{The class that a candidate's cells get, before any reclass.}
  \item{...}{Further \link{census_options}, such as \code{metrics} or \code{barriers}.}
}
\value{The table of \code{\link{census}}, whose column \code{region} names the candidate.}
