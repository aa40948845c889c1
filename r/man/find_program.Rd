\name{find_program}
\alias{find_program}
\title{Where the program is}
\description{The program is the one that the environment variable \env{PATCHCENSUS} names, or else
  \command{patchcensus} on the \env{PATH} or in \file{~/.local/bin}.}
\usage{find_program()}
\value{Its path, or \code{""} if there is none.}
\examples{find_program()}
