# Maps that are counted one by one. The program judges whether a job means the same on all of them.

# The jobs that `count(map, options)` gives, with the verdict on their classes as the attribute "unlike_classes".
# With `own_edge_depth`, that depth is in each map's own cells.
each_of_series <- function(maps, options, own_edge_depth, count) {
  if (length(maps) < 2) {
    jobs <- lapply(maps, count, options)
    return(with_verdict(jobs, if (length(jobs) > 0) jobs[[1]]$result$run))
  }
  file.create(file <- tempfile("patchcensus-"))
  on.exit(unlink(file))
  flags <- c(paste0("--series=", file), if (own_edge_depth) "--own-edge-depth")
  about_map <- function(number, work) {
    tryCatch(work, patchcensus_error = function(error) {
      stop(replace(error, "message", paste0("The map ", number, ": ", conditionMessage(error))))
    })
  }
  is_remote <- vapply(maps, inherits, NA, "cluster_map")
  jobs <- vector("list", length(maps))
  # A cluster's maps come first, so that the program compares the places of the others with them.
  for (number in order(!is_remote)) {
    jobs[[number]] <- about_map(number, count(maps[[number]], structure(options, series = flags)))
    if (is_remote[number] && !all(is_remote)) note_grid(maps[[number]], jobs[[number]]$result, file)
  }
  # The program gives each result its verdict on all the maps that it has counted so far.
  if (!any(is_remote)) return(with_verdict(jobs, jobs[[length(jobs)]]$result$run))
  jobs <- with_verdict(jobs, verdict_of_cluster(maps, jobs, options, which(is_remote)[1]))
  runs <- lapply(jobs, function(job) results_in(job$result)[[1]]$run)
  if (length(unique(lapply(runs, function(run) run$map[c("transform", "crs")]))) == 1) return(jobs)
  for (number in which(is_remote)) {
    job <- job_as_asked(runs[[number]]$job, options, own_edge_depth)
    if (is.null(job)) next
    note_grid(maps[[number]], jobs[[number]]$result, file)
    about_map(number, call_program(c("series", flags, "--job", to_json(job))))
  }
  jobs
}

# The attribute has each class that must not be joined in a trend, named by the reason. It is NULL if there is none.
with_verdict <- function(jobs, verdict) {
  if (!is.null(verdict[["refusal"]])) refuse(verdict[["refusal"]])
  codes <- unlist(verdict[["unlike_classes"]])
  structure(jobs, unlike_classes = if (!is.null(codes)) structure(codes, names = unlist(verdict[["why_unlike"]])))
}

# Each result describes its map, so the cluster of the map `judge` can compare them all, wherever they were counted.
verdict_of_cluster <- function(maps, jobs, options, judge) {
  runs <- unique(do.call(c, unname(Map(runs_to_compare, maps, jobs, list(options)))))
  has_one_crs <- length(unique(lapply(runs, function(run) run$map$crs))) == 1
  if (length(runs) < 2) return(NULL)
  if (has_one_crs) runs <- lapply(runs, function(run) replace(run, "map", list(replace(run$map, "crs", ""))))
  cluster <- maps[[judge]]$cluster
  body <- list(runs = runs, crs_of_inputs = if (!has_one_crs) crs_of_inputs(cluster, options))
  ask(cluster, "/v1/unlike-classes", body = to_json(Filter(length, body)))
}

runs_to_compare <- function(map, job, options) {
  results <- results_in(job$result)
  lapply(seq_along(results), function(layer) {
    run <- results[[layer]]$run
    run <- run[names(run) %in% c("job", "map", "scheme", "held")]
    run$map <- run$map[names(run$map) %in% c("crs", "import_rules")]
    # A job's own legend takes the place of a saved one, but the saved names still count.
    if (!is.null(options[["legend"]]) && inherits(map, "cluster_map")) {
      run$saved_legend <- ask(map$cluster, paste0("/v1/maps/", c(names(results), map$name)[layer]))[["legend"]]
    }
    run
  })
}

# The CRS that each of the job's other inputs names. An input is GeoJSON, or a name on the cluster.
crs_of_inputs <- function(cluster, options) {
  inputs <- with_shapes_to_send(options)[intersect(shape_options, names(options))]
  regions <- named_polygons(options[["regions"]], options[["region_field"]], !is.null(options[["radii"]]))
  inputs$regions <- c(regions$geojson, options[["region_set"]])
  if (!is.null(options[["mask"]])) inputs[["mask's cells"]] <- paste0("map:", sub(":.*", "", options[["mask"]]))
  crs_of <- function(each) {
    if (is.character(each)) {
      if (startsWith(each, "map:")) return(layout_of(cluster, sub("^map:", "", each))$crs)
      file <- tempfile()
      on.exit(unlink(file))
      fetch(cluster, paste0("/v1/regions/", each), file)
      each <- bytes_in(file)
    }
    member <- grepRaw('"crs"\\s*:\\s*\\{[^{}]*\\{\\s*"name"\\s*:\\s*"(\\\\.|[^"\\\\])*"', each, value = TRUE)
    if (length(member) == 0) return("EPSG:4326")
    jsonlite::parse_json(paste0("{", as_text(member), "}}}"))$crs$properties$name
  }
  names(inputs)[names(inputs) == "at"] <- "points"
  lapply(Filter(Negate(is.null), inputs), crs_of)
}

layout_of <- function(cluster, name) {
  path <- paste0("/v1/maps/", name)
  ask(cluster, paste0(path, "/", ask(cluster, path)$version, "/layout"))
}

# A result's job has been fitted to its map. NULL if it has no place and no size, since a cluster's
# maps must then need no program.
job_as_asked <- function(fitted, options, own_edge_depth) {
  spatial <- c("window", "bbox", "grid", if (!own_edge_depth) "edge_depth", "edge_width", "radius", "side", "mmu")
  asked <- request_of(options[names(options) %in% spatial])
  job <- c(asked, fitted[!names(fitted) %in% c(names(asked), "window")])
  if (any(names(job) %in% spatial)) job
}

# In the form in which the program notes a map, with an empty text for its result. The cluster has compared the places
# of any further layers with the first.
note_grid <- function(map, result, file) {
  grid <- jsonlite::base64_dec(layout_of(map$cluster, c(names(results_in(result)), map$name)[1])$grid)
  writeBin(c(bytes_in(file), grid, as.raw(0)), file)
}
