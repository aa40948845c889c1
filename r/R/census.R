# What a job can give: metrics, tables of patches, and maps.

census <- function(x, ...) {
  metrics_from(x, list(...))
}

metrics_from <- function(x, options, own_edge_depth = FALSE) {
  if (identical(options[["kind"]], "change")) refuse("Compare two maps with compare_maps().")
  files <- files_matching(x)
  maps <- if (is.null(files)) layers_of(x, options[["as_is"]]) else as.list(files)
  if (length(maps) == 0) refuse("Give at least one map.")
  count <- function(maps) each_of_series(maps, options, own_edge_depth, run_job)
  together <- if (own_edge_depth) maps else in_fewest_commands(maps, options)
  jobs <- tryCatch(count(together), patchcensus_error = function(error) {
    # A cluster limits what one request may hold.
    if (length(together) == length(maps) || !grepl("send several", conditionMessage(error))) stop(error)
    count(maps)
  })
  table <- metrics_by_layer(jobs, keeps_names = length(maps) == 1 || !is.null(files))
  # The program names layers only if it is given several maps.
  if (!is.null(files) && is.numeric(table$layer)) table$layer <- stems_of(files)[table$layer]
  table
}

rank_candidates <- function(x, candidates, to_class, ...) {
  census(x, kind = "rank", regions = candidates, to_class = to_class, ...)
}

patch_table <- function(x, ...) {
  table_from(x, list(...), "patches")
}

patch_polygons <- function(x, ...) {
  need_package("sf")
  table_from(x, list(...), "polygons")
}

patch_links <- function(x, radius, ...) {
  table_from(x, list(..., radius = radius), "links")
}

table_from <- function(x, options, output, own_edge_depth = FALSE) {
  options[[output]] <- TRUE
  files <- files_matching(x)
  maps <- if (is.null(files)) layers_of(x, options[["as_is"]]) else as.list(files)
  jobs <- each_of_series(maps, options, own_edge_depth, function(map, options) {
    file <- tempfile(fileext = ".csv")
    on.exit(unlink(file))
    job <- run_job(map, options, files = structure(file, names = output))
    table <- with_region_values(read_rows(file), job$region_values)
    c(job, list(table = if (output == "polygons") with_outlines(table, job$result$run$map$crs) else table))
  })
  names <- if (is.null(files)) seq_along(jobs) else stems_of(files)
  tables <- Map(function(job, name) tibble::add_column(job$table, layer = name, .before = 1), unname(jobs), names)
  if (length(tables) == 1) tables[[1]] else do.call(rbind, tables)
}

patch_map <- function(x, with = "id", filename = tempfile(fileext = ".tif"), overwrite = FALSE,
                      ...) {
  map_from(x, list(..., labels = with), "labels", with, filename, overwrite)
}

density_map <- function(x, forest, side, filename = tempfile(fileext = ".tif"), overwrite = FALSE,
                        ...) {
  options <- list(..., kind = "density", forest = forest, side = side, density = TRUE)
  map_from(x, options, "density", "density", filename, overwrite)
}

focal_map <- function(x, metric, filename = tempfile(fileext = ".tif"), overwrite = FALSE, ...) {
  options <- list(..., kind = "focal", metric = metric, focal = TRUE)
  map_from(x, options, "focal", metric, filename, overwrite)
}

morphology_map <- function(x, forest, edge_width = 1, filename = tempfile(fileext = ".tif"),
                           overwrite = FALSE, ...) {
  options <- list(..., kind = "morphology", forest = forest, edge_width = edge_width,
                  morphology = TRUE)
  map_from(x, options, "morphology", "morphology", filename, overwrite)
}

map_from <- function(x, options, output, layer_name, filename, overwrite) {
  need_package("terra")
  if (!grepl("[.]tiff?$", filename, ignore.case = TRUE)) {
    refuse("That map is a GeoTIFF; end the name ", filename, " with .tif.")
  }
  files_to_replace(path.expand(filename), overwrite)
  layers <- layers_of(x, options[["as_is"]])
  if (length(layers) != 1) refuse("A map is made from one layer; choose one, as in x[[1]].")
  check_not_a_source(filename, layers[[1]])
  # Only a result tells the map's CRS, and this job's would come after its file.
  if (inherits(options[["bbox"]], "bbox")) {
    probe <- c(options[intersect(names(options), c("band", "nodata", "fill", "crs", "cell_size", "reclass", "group"))],
               list(window = c(0, 0, 1, 1)))
    job <- tryCatch(suppressWarnings(run_job(layers[[1]], probe)), patchcensus_error = function(...) NULL)
    check_crs_of_bbox(options[["bbox"]], job$result$run$map$crs)
  }
  run_job(layers[[1]], options, files = structure(path.expand(filename), names = output), overwrite)
  painted <- terra::rast(filename)
  names(painted) <- layer_name
  painted
}

# Returns the result as JSON has it, and the values that name the regions. `files` says where each
# output goes.
run_job <- function(map, options, files = character(), overwrite = FALSE,
                    run = if (inherits(map, "cluster_map")) run_on_cluster else run_here) {
  if (sum(nzchar(names(options))) < length(options)) {
    refuse("Give each option by its name, as in connectivity = 4.")
  }
  if (anyDuplicated(names(options))) {
    refuse("The option ", names(options)[anyDuplicated(names(options))], " is given twice.")
  }
  for (name in names(Filter(function(value) inherits(value, "units"), options))) {
    refuse("The option ", name, " takes no value of the package units; give a plain number, or text such as \"500m\".")
  }
  outputs <- setdiff(intersect(names(options), output_options), names(files))
  if (length(outputs) > 0) refuse("For the output `", outputs[1], "`, see ?patch_table.")
  options$as_is <- NULL  # layers_of() has heeded it.
  regions <- named_polygons(options[["regions"]], options[["region_field"]],
                            are_points = !is.null(options[["radii"]]))
  if (!is.null(regions)) {
    if (!is.null(options[["region_set"]])) refuse("Give either regions or a region_set.")
    options$regions <- NULL
    options$region_field <- regions$field
  }
  result <- with_candidates_as_regions(run(map, options, regions$geojson, files, overwrite))
  results <- results_in(result)
  for (crs in unique(lapply(results, function(each) each$run$map$crs))) check_crs_of_bbox(options[["bbox"]], crs)
  for (sentence in unique(unlist(lapply(results, warnings_in)))) caution(sentence)
  # A buffer is named by its point and its radius, as in "A 500m".
  list(result = result, region_values = if (is.null(options[["radii"]])) regions[c("names", "values")])
}

# The program reads it, or else the cluster does. A table of rules may have :FROM:TO after its name.
table_as <- function(option, name, cluster) {
  if (is.null(cluster) || nzchar(find_program())) {
    how <- if (option == "legend") "--format=json" else paste0("--as=", option)
    return(jsonlite::parse_json(call_program(c("legend", how, "--", name))))
  }
  path <- if (option == "legend") name else sub("(.*[.]csv).*", "\\1", name, ignore.case = TRUE)
  if (!utils::file_test("-f", path) || file.access(path, 4) != 0) refuse(path, " cannot be read; check its name.")
  shown <- curl::curl_escape(enc2utf8(paste0(basename(path), substring(name, nchar(path) + 1))))
  ask(cluster, paste0("/v1/class-tables?as=", option, "&name=", shown), body = bytes_in(path))$value
}

# The job's JSON, as a list. The program judges the names and the values.
request_of <- function(options, cluster = NULL) {
  options <- Filter(Negate(is.null), options)
  legend <- options[["legend"]]
  if (is.character(legend) && is.null(names(legend)) && any(grepl("[./]", legend))) {
    options[["legend"]] <- table_as("legend", path.expand(legend), cluster)
  }
  for (name in intersect(c("reclass", "group"), names(options))) {
    table <- options[[name]]
    if (!is.character(table) || !is.null(names(table)) || !identical(grepl("[.]csv", table, ignore.case = TRUE), TRUE)) next
    options[[name]] <- table_as(name, path.expand(table), cluster)
  }
  request <- Map(function(name, value) {
    if (name %in% list_options) as.list(in_order(name, value)) else json_value(name, value)
  }, names(options), options)
  structure(request, names = as.character(names(request)))
}

# What the four numbers mean, in the order in which the program takes them.
number_names <- list(bbox = c("xmin", "ymin", "xmax", "ymax"),
                     window = c("col", "row", "cols", "rows"))

# terra and sf give the sides of a rectangle in different orders, so names decide if there are any.
in_order <- function(option, value) {
  wanted <- number_names[[option]]
  if (is.array(value)) value <- drop(value)  # A single row or column then has names.
  if (is.matrix(value) && !is.null(wanted)) value <- sides_in(option, value)
  if (inherits(value, "SpatExtent") && option == "bbox") value <- as.vector(value)
  if (is.null(wanted) || is.null(names(value))) return(unname(value))
  if (length(value) != 4 || !setequal(names(value), wanted)) {
    refuse("Name the numbers of a ", option, " ", toString(wanted), ", or give them in that order ",
           "without names.")
  }
  unname(as.list(unclass(value))[wanted])
}

# A matrix may have its corners as rows, as from st_coordinates, or as columns, as in sp. Both
# readings often make a rectangle, so only its names can tell.
sides_in <- function(option, corners) {
  x_names <- c("x", "lon", "long", "lng", "longitude", "easting", "east")
  y_names <- c("y", "lat", "latitude", "northing", "north")
  are_axes <- function(names) any(names %in% x_names) && any(names %in% y_names)
  are_ends <- function(names) setequal(names, c("min", "max"))
  if (option == "bbox" && identical(dim(corners), c(2L, 2L))) {
    for (each in list(corners, t(corners))) {
      axes <- tolower(rownames(each))
      ends <- tolower(colnames(each))
      if (!are_axes(axes) && !are_ends(ends)) next
      if (any(axes[1] %in% y_names, axes[2] %in% x_names)) each <- each[2:1, ]
      return(as.vector(if (identical(ends[1], "max")) each[, 2:1] else each))
    }
  }
  refuse("This matrix does not say which of its numbers is which; give the ", option, " as c(",
         toString(number_names[[option]]), ").")
}

# sf's bbox has a CRS, which the program never sees.
check_crs_of_bbox <- function(bbox, crs_of_map) {
  if (!inherits(bbox, "bbox") || is.na(sf::st_crs(bbox)) || !isTRUE(nzchar(crs_of_map))) return()
  corners <- matrix(unclass(bbox)[number_names$bbox], 2, byrow = TRUE)
  moved <- sf::sf_project(sf::st_crs(bbox), sf::st_crs(crs_of_map), corners, keep = TRUE,
                          warn = FALSE, authority_compliant = FALSE)
  if (!isTRUE(all.equal(moved, corners, tolerance = 1e-7, check.attributes = FALSE))) {
    refuse("The bbox is in another CRS than the map; transform it, or give it as regions.")
  }
}

json_value <- function(option, value) {
  # terra::classify writes a reclass as two columns. But each column of a table of groups is a group.
  if (option != "group" && length(dim(value)) == 2 && ncol(value) == 2) {
    sides <- lapply(as.data.frame(value), function(side) if (is.factor(side)) as.character(side) else side)
    from <- vapply(sides[[1]], format, "", scientific = FALSE, digits = 15, USE.NAMES = FALSE)
    value <- structure(sides[[2]], names = trimws(from))
  }
  if (option == "years" && is.numeric(value) && all(diff(value) == 1)) value <- paste0(min(value), "..", max(value))
  check_no_repeated_name(value)
  # In c("1" = 5, "9" = "background"), R has made text of the 5.
  if (option == "reclass" && is.character(value) && !is.null(names(value))) {
    value <- lapply(value, utils::type.convert, as.is = TRUE)
  }
  if (is.null(names(value))) value else as.list(value)
}

# jsonlite would rename the second, and nobody would read it.
check_no_repeated_name <- function(value) {
  if (anyDuplicated(names(value))) {
    refuse(names(value)[anyDuplicated(names(value))], " is given twice; give each rule once.")
  }
  if (is.list(value)) for (each in Filter(is.list, value)) check_no_repeated_name(each)
}

to_json <- function(value) {
  jsonlite::toJSON(value, auto_unbox = TRUE, digits = NA, na = "null", null = "null",
                   json_verbatim = TRUE)
}

refuse <- function(...) {
  stop(errorCondition(paste0(...), class = "patchcensus_error"))
}

need_package <- function(name) {
  if (!requireNamespace(name, quietly = TRUE)) {
    refuse("This needs the package ", name, "; run install.packages(\"", name, "\").")
  }
}
