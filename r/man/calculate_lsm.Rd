\name{calculate_lsm}
\alias{calculate_lsm}
\alias{lsm_c_ai} \alias{lsm_c_area_cv} \alias{lsm_c_area_mn} \alias{lsm_c_area_sd} \alias{lsm_c_ca}
\alias{lsm_c_cai_cv} \alias{lsm_c_cai_mn} \alias{lsm_c_cai_sd} \alias{lsm_c_circle_cv}
\alias{lsm_c_circle_mn} \alias{lsm_c_circle_sd} \alias{lsm_c_clumpy} \alias{lsm_c_cohesion}
\alias{lsm_c_contig_cv} \alias{lsm_c_contig_mn} \alias{lsm_c_contig_sd} \alias{lsm_c_core_cv}
\alias{lsm_c_core_mn} \alias{lsm_c_core_sd} \alias{lsm_c_cpland} \alias{lsm_c_dcad}
\alias{lsm_c_dcore_cv} \alias{lsm_c_dcore_mn} \alias{lsm_c_dcore_sd} \alias{lsm_c_division}
\alias{lsm_c_ed} \alias{lsm_c_enn_cv} \alias{lsm_c_enn_mn} \alias{lsm_c_enn_sd}
\alias{lsm_c_frac_cv} \alias{lsm_c_frac_mn} \alias{lsm_c_frac_sd} \alias{lsm_c_gyrate_cv}
\alias{lsm_c_gyrate_mn} \alias{lsm_c_gyrate_sd} \alias{lsm_c_iji} \alias{lsm_c_lpi}
\alias{lsm_c_lsi} \alias{lsm_c_mesh} \alias{lsm_c_ndca} \alias{lsm_c_nlsi} \alias{lsm_c_np}
\alias{lsm_c_pafrac} \alias{lsm_c_para_cv} \alias{lsm_c_para_mn} \alias{lsm_c_para_sd}
\alias{lsm_c_pd} \alias{lsm_c_pladj} \alias{lsm_c_pland} \alias{lsm_c_shape_cv}
\alias{lsm_c_shape_mn} \alias{lsm_c_shape_sd} \alias{lsm_c_split} \alias{lsm_c_tca}
\alias{lsm_c_te} \alias{lsm_l_ai} \alias{lsm_l_area_cv} \alias{lsm_l_area_mn} \alias{lsm_l_area_sd}
\alias{lsm_l_cai_cv} \alias{lsm_l_cai_mn} \alias{lsm_l_cai_sd} \alias{lsm_l_circle_cv}
\alias{lsm_l_circle_mn} \alias{lsm_l_circle_sd} \alias{lsm_l_cohesion} \alias{lsm_l_condent}
\alias{lsm_l_contag} \alias{lsm_l_contig_cv} \alias{lsm_l_contig_mn} \alias{lsm_l_contig_sd}
\alias{lsm_l_core_cv} \alias{lsm_l_core_mn} \alias{lsm_l_core_sd} \alias{lsm_l_dcad}
\alias{lsm_l_dcore_cv} \alias{lsm_l_dcore_mn} \alias{lsm_l_dcore_sd} \alias{lsm_l_division}
\alias{lsm_l_ed} \alias{lsm_l_enn_cv} \alias{lsm_l_enn_mn} \alias{lsm_l_enn_sd} \alias{lsm_l_ent}
\alias{lsm_l_frac_cv} \alias{lsm_l_frac_mn} \alias{lsm_l_frac_sd} \alias{lsm_l_gyrate_cv}
\alias{lsm_l_gyrate_mn} \alias{lsm_l_gyrate_sd} \alias{lsm_l_iji} \alias{lsm_l_joinent}
\alias{lsm_l_lpi} \alias{lsm_l_lsi} \alias{lsm_l_mesh} \alias{lsm_l_msidi} \alias{lsm_l_msiei}
\alias{lsm_l_mutinf} \alias{lsm_l_ndca} \alias{lsm_l_np} \alias{lsm_l_pafrac} \alias{lsm_l_para_cv}
\alias{lsm_l_para_mn} \alias{lsm_l_para_sd} \alias{lsm_l_pd} \alias{lsm_l_pladj} \alias{lsm_l_pr}
\alias{lsm_l_prd} \alias{lsm_l_relmutinf} \alias{lsm_l_rpr} \alias{lsm_l_shape_cv}
\alias{lsm_l_shape_mn} \alias{lsm_l_shape_sd} \alias{lsm_l_shdi} \alias{lsm_l_shei}
\alias{lsm_l_sidi} \alias{lsm_l_siei} \alias{lsm_l_split} \alias{lsm_l_ta} \alias{lsm_l_tca}
\alias{lsm_l_te} \alias{lsm_p_area} \alias{lsm_p_cai} \alias{lsm_p_circle} \alias{lsm_p_contig}
\alias{lsm_p_core} \alias{lsm_p_enn} \alias{lsm_p_frac} \alias{lsm_p_gyrate} \alias{lsm_p_ncore}
\alias{lsm_p_para} \alias{lsm_p_perim} \alias{lsm_p_shape}
\title{The functions of landscapemetrics}
\description{\code{calculate_lsm}, \code{lsm_c_np} and the other functions of \pkg{landscapemetrics}
  that compute a metric, with the same tibble as their result. A script that uses only these can load
  this package in place of that one.}
\usage{
calculate_lsm(landscape, level = NULL, metric = NULL, what = NULL, directions = 8,
              count_boundary = FALSE, consider_boundary = FALSE, edge_depth = 1,
              classes_max = NULL, verbose = TRUE, progress = FALSE, map_units = TRUE, ...)
}
\arguments{
  \item{landscape}{As for \code{\link{census}}.}
  \item{level}{Any of \code{"patch"}, \code{"class"} and \code{"landscape"}.}
  \item{metric}{Abbreviations, such as \code{"np"}. \code{"area"} includes \code{"area_mn"}.}
  \item{what}{Functions' names, such as \code{"lsm_c_np"}, or levels. It overrides those two.}
  \item{directions}{4 or 8 neighbours.}
  \item{count_boundary}{Whether \code{te} and \code{ed} count no-data and the map's edge.}
  \item{consider_boundary}{Only \code{FALSE}: the map's edge erodes core areas.}
  \item{edge_depth}{For core areas, in cells.}
  \item{classes_max}{The number of possible classes, for \code{rpr}.}
  \item{verbose}{Whether to warn of metrics that are left out.}
  \item{progress}{Ignored.}
  \item{map_units}{Whether sizes are those on the map, as in \pkg{landscapemetrics}. With \code{FALSE}
    they are those on the ground, as for \code{\link{census}}.}
  \item{...}{Further \link[=census_options]{options}, such as \code{regions}.}
}
\details{
  Each function such as \code{lsm_c_np(landscape, ...)} takes the arguments above by name.

  The definitions are those of \pkg{landscapemetrics}, where \code{\link{census}} follows FRAGSTATS.
  Three figures can still differ: \code{circle}, since some of that package's circles do not enclose
  their patch; the landscape's \code{pladj} beside no-data; and \code{nlsi} of a class that covers
  over half the landscape. On cells that are not square, that package also swaps a cell's width and
  height in lengths. Ours are the true ones, so \code{perim}, \code{te}, \code{ed}, \code{para},
  \code{shape}, \code{frac}, \code{pafrac} and \code{cohesion} differ there.

  Patches are listed by class, and then by their first cell, row by row. Their \code{id} is that of
  \code{\link{patch_map}} and \code{\link{patch_polygons}}, so it does not run 1, 2, 3. With \code{at}, the column \code{name} tells each row's point.
  A map in degrees gets true areas and lengths.
}
\value{A tibble, as for \code{\link{census}}.}
