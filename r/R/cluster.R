# Jobs on a cluster. They go over HTTP, so they need no program and work on any system.

cluster_map <- function(name, server = Sys.getenv("PATCHCENSUS_SERVER"),
                        token = Sys.getenv("PATCHCENSUS_TOKEN"),
                        ca_file = Sys.getenv("PATCHCENSUS_CA_FILE")) {
  servers <- sub("/+$", "", trimws(unlist(strsplit(server, ","))))
  if (length(servers) == 0 || !nzchar(token)) {
    refuse("Give a server and a token, or set PATCHCENSUS_SERVER and PATCHCENSUS_TOKEN.")
  }
  # An environment, so that requests can move the node that answered to the front.
  cluster <- list2env(list(servers = servers, token = trimws(token), ca_file = path.expand(ca_file)))
  structure(list(name = name, cluster = cluster), class = "cluster_map")
}

print.cluster_map <- function(x, ...) {
  cat("<The map ", toString(x$name), " at ", x$cluster$servers[1], ">\n", sep = "")
  invisible(x)
}

longest_query_seconds <- 61

query <- function(x, ..., patches = FALSE, visitor = NULL) {
  map <- on_one_cluster(x)
  if (length(visitor) > 1 || any(grepl("[[:cntrl:]]", visitor))) refuse("A visitor's name is one line of text.")
  options <- list(...)
  job <- run_job(map, options, run = function(map, options, polygons, ...) {
    if (patches) options$patches <- TRUE
    body <- body_of_job(map$cluster, if (patches) map$name else as.list(map$name), options, polygons)
    # A node gets all the time that a query may take, so it must first show that it is not frozen.
    if (length(map$cluster$servers) > 1) ask(map$cluster, "/healthz")
    ask(map$cluster, "/v1/query", body = body, takes_seconds = longest_query_seconds, visitor = visitor)
  })
  if (identical(options[["kind"]], "change")) return(change_tables(job$result))
  if (patches) inline_patches(job) else metrics_by_layer(with_verdict(list(job), job$result$run), keeps_names = TRUE)
}

inline_patches <- function(job) {
  file <- tempfile(fileext = ".csv")
  on.exit(unlink(file))
  writeBin(as_bytes(job$result$patches_csv), file)
  tibble::add_column(with_region_values(read_rows(file), job$region_values), layer = 1L, .before = 1)
}

on_one_cluster <- function(x) {
  if (is.character(x)) return(cluster_map(unname(x)))
  maps <- if (is.list(x) && !is.object(x)) unname(x) else list(x)
  is_beside_first <- function(map) {
    inherits(map, "cluster_map") && setequal(map$cluster$servers, maps[[1]]$cluster$servers)
  }
  if (length(maps) == 0 || !all(vapply(maps, is_beside_first, NA))) {
    refuse("A query takes maps on one cluster; for others, use census().")
  }
  maps[[1]]$name <- unlist(lapply(maps, `[[`, "name"), use.names = FALSE)
  maps[[1]]
}

body_of_job <- function(cluster, raster, options, polygons) {
  names(options)[names(options) == "region_set"] <- "regions"
  options <- c(with_shapes_to_send(options), list(regions = polygons))
  # Shapes are JSON already.
  shapes <- Filter(is.raw, options)
  request <- to_json(c(list(raster = raster), request_of(Filter(Negate(is.raw), options), cluster)))
  do.call(as_bytes, c(sub("}$", "", request), rbind(as.list(sprintf(',"%s":', names(shapes))), unname(shapes)), "}"))
}

submit_job <- function(map, options, polygons) {
  ask(map$cluster, "/v1/jobs", body = body_of_job(map$cluster, map$name, options, polygons), key = new_key(),
      takes_seconds = if (is.null(polygons) && !any(shape_options %in% names(options))) 0 else 20)
}

cancel_job <- function(cluster, job) {
  path <- paste0("/v1/jobs/", job$id, "/cancel")
  try(ask(cluster, path, body = "{}", retry_seconds = 0), silent = TRUE)
}

wait_until_done <- function(cluster, job) {
  path <- paste0("/v1/jobs/", job$id)
  withCallingHandlers(
    while (job$state == "pending") {
      # Short polls from a long queue's clients would keep the nodes from shortening it.
      wait <- if (isTRUE(job$queue_position > 8)) 5 else 1
      job <- ask(cluster, paste0(path, "?wait=", wait), takes_seconds = wait, retry_seconds = outage_seconds)
    },
    interrupt = function(...) cancel_job(cluster, job)
  )
  if (job$state == "failed") refuse(job$reason)
  job
}

index_maps <- function(x, reclass = NULL, group = NULL, region_set = NULL, region_field = NULL, wait = TRUE) {
  map <- on_one_cluster(x)
  request <- request_of(list(reclass = reclass, group = group, region_field = region_field), map$cluster)
  body <- to_json(c(list(raster = as.list(map$name), region_set = as.list(region_set)), request))
  job <- ask(map$cluster, "/v1/indexes", body = body, key = new_key())
  if (wait) wait_until_done(map$cluster, job)
  invisible(job$id)
}

# One file, which the workers can fetch and import with no help from the program.
is_plain_url <- function(x, name, band, place, more) {
  is_url <- is.character(x) && identical(grepl("^(https?|s3|file)://", x), TRUE)
  is_url && !grepl("(json|[.]txt|/search)([?]|$)|/collections/|[*]", x) && !grepl("*", name, fixed = TRUE) &&
    !is.character(band) && is.null(unlist(place)) && all(names(more) %in% c("reclass", "group", "legend"))
}

import_url <- function(url, to, overwrite, band, values, options) {
  listed <- ask(to$cluster, "/v1/maps?partial=true")
  same <- Filter(function(map) map$name == to$name, c(listed$maps, listed$unconfirmed))
  condition <- if (length(same) > 0) list(if_revision = same[[1]]$revision) else list(if_revision = 0, free_since = listed$revision)
  request <- c(list(url = url, name = to$name, overwrite = overwrite), if (!is.null(band)) list(band = band), condition,
               lapply(Filter(Negate(is.null), values), flag_value), request_of(options, to$cluster))
  wait_until_done(to$cluster, ask(to$cluster, "/v1/maps", body = to_json(request), key = new_key()))
  invisible(to)
}

run_on_cluster <- function(map, options, polygons, files, overwrite) {
  cluster <- map$cluster
  job <- wait_until_done(cluster, submit_job(map, options, polygons))
  path <- paste0("/v1/jobs/", job$id)
  result <- ask(cluster, paste0(path, "/result"), retry_seconds = outage_seconds)
  for (name in names(files)) {
    output <- paste0(path, "/outputs/", name)
    if (grepl("[.]tiff?$", files[[name]], ignore.case = TRUE)) {
      download_map(cluster, output, files[[name]], overwrite)
    } else {
      download(cluster, paste0(output, if (endsWith(files[[name]], ".csv")) ".csv"), files[[name]])
    }
  }
  result
}

# Not from R's random numbers: after set.seed, two jobs would have the same key.
new_key <- function() {
  sprintf("%s-%.6f", basename(tempfile("r-")), as.numeric(Sys.time()))
}
