# The functions of landscapemetrics, under their own names and with their own arguments.

of_patches <- c("area", "cai", "circle", "contig", "core", "enn", "frac", "gyrate", "para", "shape")
summaries <- c(outer(c(of_patches, "dcore"), c("cv", "mn", "sd"), paste, sep = "_"))
of_both <- c(summaries, "ai", "cohesion", "dcad", "division", "ed", "iji", "lpi", "lsi", "mesh",
             "ndca", "np", "pafrac", "pd", "pladj", "split", "tca", "te")
lsm_metrics <- list(
  patch = c(of_patches, "ncore", "perim"),
  class = c(of_both, "ca", "clumpy", "cpland", "nlsi", "pland"),
  landscape = c(of_both, "condent", "contag", "ent", "joinent", "msidi", "msiei", "mutinf", "pr",
                "prd", "relmutinf", "rpr", "shdi", "shei", "sidi", "siei", "ta")
)
lsm_functions <- data.frame(level = rep(names(lsm_metrics), lengths(lsm_metrics)),
                            metric = unlist(lsm_metrics, use.names = FALSE))
lsm_functions$name <- with(lsm_functions, paste("lsm", substr(level, 1, 1), metric, sep = "_"))

# Every patch table has these. Any other patch metric is a column of its own name, on request.
patch_columns <- c(area = "area_ha", perim = "perimeter_m", core = "core_ha", ncore = "cores")

calculate_lsm <- function(landscape, level = NULL, metric = NULL, what = NULL, directions = 8,
                          count_boundary = FALSE, consider_boundary = FALSE, edge_depth = 1,
                          classes_max = NULL, verbose = TRUE, progress = FALSE, map_units = TRUE, ...) {
  if (consider_boundary) refuse("The map's edge always erodes cores; leave out consider_boundary.")
  wanted <- only_offered(choose_functions(level, metric, what), named = what, landscape, verbose)
  options <- list(convention = "landscapemetrics", map_units = map_units, connectivity = directions,
                  count_boundary = count_boundary,
                  edge_depth = if (any(wanted$needs_cores)) edge_depth)
  options <- c(options, list(...))
  is_patch <- wanted$level == "patch"
  patches <- if (any(is_patch)) patch_rows(landscape, options, wanted[is_patch, ])
  others <- if (!all(is_patch)) summary_rows(landscape, options, wanted[!is_patch, ], classes_max)
  table <- structure(rbind(patches, others), unlike_classes = attr(others, "unlike_classes"))
  table[order(table$layer, table$level, table$metric, table$class, method = "radix"), ]
}

choose_functions <- function(level, metric, what) {
  all <- lsm_functions
  stem <- sub("_.*", "", all$metric)
  unknown <- c(setdiff(what, c(all$name, all$level)), setdiff(level, all$level),
               setdiff(metric, c(all$metric, stem)))
  if (length(unknown) > 0) refuse("landscapemetrics has no ", unknown[1], "; see ?calculate_lsm.")
  if (!is.null(what)) return(all[all$name %in% what | all$level %in% what, ])
  all[(is.null(level) | all$level %in% level) &
        (is.null(metric) | all$metric %in% metric | stem %in% metric), ]
}

# A metric that we lack is an error if it was `named`, and a warning if it was only one of a level.
only_offered <- function(wanted, named, landscape, verbose) {
  catalogue <- metric_catalogue(layers_of(landscape, as_is = TRUE)[[1]])
  # The catalogue has no patch level, but it has the mean of every patch metric.
  listed <- paste0(wanted$metric, ifelse(wanted$level == "patch", "_mn", ""))
  entry <- match(listed, vapply(catalogue, `[[`, "", "name"))
  wanted$needs_cores <- vapply(catalogue, `[[`, TRUE, "needs_cores")[entry]
  offered <- !is.na(entry)
  sentence <- paste0("patchcensus does not offer ", toString(wanted$name[!offered]), ".")
  if (nrow(wanted) == 0) refuse("That level has no such metric; see ?calculate_lsm.")
  if (!any(offered) || any(wanted$name[!offered] %in% named)) refuse(sentence)
  if (verbose && !all(offered)) caution(sentence)
  wanted[offered, ]
}

metric_catalogue <- function(map) {
  if (inherits(map, "cluster_map")) return(ask(map$cluster, "/v1/metrics")[["metrics"]])
  jsonlite::parse_json(call_program(c("metrics", "--format=json")))
}

# That package defines the edge depth in each landscape's own cells. A series is refused if those differ.
summary_rows <- function(landscape, options, wanted, classes_max) {
  if ("rpr" %in% wanted$metric) options <- c(options, list(max_classes = classes_max))
  options <- c(options, list(metrics = unique(wanted$metric)))
  table <- tryCatch(metrics_from(landscape, options), patchcensus_error = function(error) {
    if (!grepl("edge depth counts cells", conditionMessage(error))) stop(error)
    metrics_from(landscape, options, own_edge_depth = TRUE)
  })
  table[paste(table$level, table$metric) %in% paste(wanted$level, wanted$metric), ]
}

patch_rows <- function(landscape, options, wanted) {
  more <- setdiff(wanted$metric, names(patch_columns))
  options <- c(options, list(metrics = "np", patch_metrics = c("id", more)))
  patches <- table_from(landscape, options, "patches", own_edge_depth = TRUE)
  columns <- c(patch_columns, structure(more, names = more))
  id <- patches[["id"]]
  if (all(id <= .Machine$integer.max, na.rm = TRUE)) id <- as.integer(id)  # As in landscapemetrics.
  do.call(rbind, lapply(wanted$metric, function(name) {
    tibble::tibble(layer = patches$layer, level = "patch", class = patches$class, id = id,
                   metric = name, value = patches[[columns[[name]]]], region = patches[["region"]],
                   name = if (!is.null(options[["at"]])) patches[["name"]])
  }))
}

for (name in lsm_functions$name) {
  assign(name, eval(bquote(function(landscape, ...) {
    if (sum(nzchar(...names())) < ...length()) refuse("Give each argument by its name.")
    calculate_lsm(landscape, what = .(name), ...)
  })))
}
rm(name)
