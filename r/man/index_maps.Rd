\name{index_maps}
\alias{index_maps}
\title{Build a cluster's stored indexes}
\description{Has a cluster build the stored indexes that its maps lack. They make later questions faster, and change
  no result. Asking again costs nothing.}
\usage{
index_maps(x, reclass = NULL, group = NULL, region_set = NULL,
  region_field = NULL, wait = TRUE)
}
\arguments{
  \item{x}{Maps of yours, or as an admin any, as in \code{\link{query}}.}
  \item{reclass, group}{A legend to declare, as in \code{\link{census}}. Give at most one of the two.}
  \item{region_set}{Names of sets that the cluster keeps. Their large regions get tables too.}
  \item{region_field}{The field that names the regions of those sets.}
  \item{wait}{Whether to return only when the job has ended.}
}
\value{The job's id, invisibly.}
