# Maps that are counted one by one. The program judges whether a job means the same on all of them.

# The jobs that `count(map, options)` gives. With `own_edge_depth`, that depth is in each map's own cells.
each_of_series <- function(maps, options, own_edge_depth, count) {
  if (length(maps) < 2) return(lapply(maps, count, options))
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
  # A cluster's maps come first, so that the program compares the others with them.
  for (number in order(!is_remote)) {
    jobs[[number]] <- about_map(number, count(maps[[number]], structure(options, series = flags)))
    if (is_remote[number] && !all(is_remote)) note_grid(maps[[number]], jobs[[number]]$result, file)
  }
  compare_on_clusters(maps[is_remote], jobs[is_remote], options)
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

# A cluster compares maps when it admits one job on all of them, so that job need not run.
compare_on_clusters <- function(maps, jobs, options) {
  options <- as_one_job(options)
  never_in_doubt <- c("metrics", "convention", "map_units", "connectivity", "count_boundary")
  if (all(names(options) %in% c(never_in_doubt, "window", "bbox", "grid"))) return()  # `series` has these three.
  accounts <- vapply(maps, function(map) toString(c(sort(map$cluster$servers), map$cluster$token)), "")
  for (members in split(seq_along(maps), accounts)) {
    names <- unique(unlist(lapply(members, function(number) {
      layers <- names(results_in(jobs[[number]]$result))
      if (is.null(layers)) unname(maps[[number]]$name) else layers
    })))
    compare <- function(some) {
      suppressWarnings(run_job(replace(maps[[members[1]]], "name", list(some)), options, run = admit_and_cancel))
    }
    if (length(names) > 1) tryCatch(compare(names), patchcensus_error = function(error) {
      if (!grepl("send several", conditionMessage(error))) stop(error)
      for (some in split(names[-1], (seq_along(names[-1]) - 1) %/% 7)) compare(c(names[1], some))
    })
  }
}

# A job on several maps has no outputs. Its sizes in cells are left to the command `series`.
as_one_job <- function(options) {
  options <- Filter(Negate(is.null), options)
  if (!all(options[["kind"]] == "census")) return(options)
  # A weight that changes nothing stands in for the option that names classes for a table.
  if (!is.null(options[["patch_classes"]]) && is.null(options[["contrast"]])) options$contrast <- c("1:2" = 1)
  of_tables <- c(output_options, "patch_metrics", "min_area", "min_cells", "patch_classes", "largest", "at",
                 "geoparquet")
  options[c(of_tables, "edge_depth", "medians", "max_classes", if (is.null(options[["similarity"]])) "radius")] <- NULL
  options$metrics <- c("np", c("cwed", "simi")[c("contrast", "similarity") %in% names(options)])
  options
}

admit_and_cancel <- function(map, options, polygons, ...) {
  cancel_job(map$cluster, submit_job(map, options, polygons))
  list(run = list())
}

# The codes with two names or with a name that has moved, and those that the maps' imports gave to different
# land, unless every layer has them by name. NULL if there are none.
unlike_classes_in <- function(jobs, maps) {
  results <- do.call(c, lapply(jobs, function(job) results_in(job$result)))
  codes <- unlist(lapply(jobs, function(job) job$result$run$unlike_classes))
  rules <- import_rules_of(results)
  remote <- Find(function(map) inherits(map, "cluster_map"), maps)
  # Each of a cluster's jobs has seen only its own maps, and the program not what those hold.
  if (length(jobs) > 1 && length(unique(rules)) > 1 && !is.null(remote)) {
    asked <- results[[1]]$run$job
    body <- c(imports_of(jobs, maps, rules), list(job = asked[names(asked) %in% c("reclass", "group")]))
    codes <- c(codes, unlist(ask(remote$cluster, "/v1/unlike-classes", body = to_json(body))$unlike_classes))
  }
  if (length(results) < 2) return(NULL)
  by_layer <- lapply(unname(results), names_of_classes)
  classes <- unique(do.call(rbind, by_layer))
  is_named <- nzchar(classes$name)
  legends <- unique(lapply(unname(results), function(each) each$run$job[["legend"]]))
  has_one_legend <- length(legends) == 1 && !is.null(legends[[1]])
  # The names of groups go by the codes too.
  if (is.null(results[[1]]$run$job[["group"]])) {
    # Under one legend, a map may simply lack a class, unless its import may have taken that away.
    lacking <- lapply(by_layer[!has_one_legend | nzchar(rules)], function(each) setdiff(codes, each$code))
    codes <- intersect(codes, c(classes$code[!is_named], unlist(lacking)))
  }
  # A legend may use a name twice. A product's answers for all codes, and any other for those that it names.
  shared <- if (has_one_legend) legends[[1]] else list()
  if (is.list(shared)) {
    named <- Filter(function(style) isTRUE(nzchar(if (is.list(style)) style[["name"]] else style)), shared)
    codes <- union(codes, setdiff(moved_codes(unique(by_layer)), as.integer(names(named))))
  }
  codes <- union(codes, classes$code[is_named][duplicated(classes$code[is_named])])
  if (length(codes) > 0) codes
}

# Those that a layer lacks, while it has their name under a code that their own layer lacks.
moved_codes <- function(by_layer) {
  named <- unique(do.call(rbind, by_layer))
  if (!anyDuplicated(named$name[nzchar(named$name)])) return(NULL)
  unlist(lapply(by_layer, function(ours) {
    lapply(by_layer, function(theirs) {
      new <- theirs$name[nzchar(theirs$name) & !theirs$code %in% ours$code]
      ours$code[ours$name %in% new & !ours$code %in% theirs$code]
    })
  }))
}

# A row for each code and name in a result. Names are in lower case, and "" if there is none.
names_of_classes <- function(result) {
  columns <- result[["columns"]]
  if (is.null(columns)) {
    classes <- do.call(c, lapply(c(list(result), result[["regions"]]), `[[`, "classes"))
    columns <- list(class.class = lapply(classes, `[[`, "class"), class_name = lapply(classes, `[[`, "name"))
  }
  names <- as.list(columns[["class_name"]])
  names[lengths(names) == 0] <- list("")
  codes <- as.integer(unlist(columns[["class.class"]]))
  names <- tolower(as.character(unlist(names)))
  is_first <- !duplicated(paste(codes, names))
  data.frame(code = codes[is_first], name = names[is_first])
}

import_rules_of <- function(results) {
  vapply(results, function(each) c(each$run$map$import_rules, "")[1], "", USE.NAMES = FALSE)
}

# As /v1/unlike-classes takes them. `rules` has an entry for each layer of the jobs.
imports_of <- function(jobs, maps, rules) {
  held <- do.call(c, unname(Map(classes_held, jobs, maps)))
  # The program has compared the maps here with all the others' rules.
  is_sent <- nzchar(rules) | !vapply(held, is.null, NA)
  is_unknown <- lengths(held) == 0
  imports <- list(import_rules = list(), classes = list())
  for (alike in split(which(is_sent), paste(is_unknown, rules)[is_sent])) {
    codes <- as.list(unique(unlist(held[alike])))
    lists <- if (length(codes) == 0) list(list()) else unname(split(codes, (seq_along(codes) - 1) %/% 256))
    imports <- Map(c, imports, list(rep(list(rules[alike[1]]), length(lists)), lists))
  }
  imports
}

# For each layer of a job, the classes of the version that it counted: none if that is gone, and NULL off a cluster.
classes_held <- function(job, map) {
  if (!inherits(map, "cluster_map")) return(vector("list", length(results_in(job$result))))
  lapply(attr(job$result, "versions"), function(each) {
    path <- paste0("/v1/maps/", each$raster, "/", each$version, "/layout")
    classes <- tryCatch(ask(map$cluster, path)$classes, patchcensus_error = function(error) list())
    lapply(classes, `[[`, "class")
  })
}

# A result's job has been fitted to its map. NULL if it has no place and no size, since a cluster's
# maps must then need no program.
job_as_asked <- function(fitted, options, own_edge_depth) {
  spatial <- c("window", "bbox", "grid", if (!own_edge_depth) "edge_depth", "edge_width", "radius", "side", "mmu")
  asked <- request_of(options[names(options) %in% spatial])
  job <- c(asked, fitted[!names(fitted) %in% c(names(asked), "window")])
  if (any(names(job) %in% spatial)) job
}

# In the form in which the program notes a map. The cluster has compared any further layers with the first,
# so only those with other rules tell the program more.
note_grid <- function(map, result, file) {
  results <- results_in(result)
  for (name in c(names(results), map$name)[which(!duplicated(import_rules_of(results)))]) {
    path <- paste0("/v1/maps/", name)
    grid <- jsonlite::base64_dec(ask(map$cluster, paste0(path, "/", ask(map$cluster, path)$version, "/layout"))$grid)
    writeBin(c(bytes_in(file), grid), file)
  }
}
