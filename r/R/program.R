# Jobs on this machine.

find_program <- function() {
  chosen <- Sys.getenv("PATCHCENSUS")
  # pipx installs into ~/.local/bin, which is often missing from RStudio's PATH.
  home <- if (.Platform$OS.type == "windows") Sys.getenv("USERPROFILE") else "~"
  places <- if (nzchar(chosen)) chosen else c("patchcensus", file.path(home, ".local/bin/patchcensus"))
  found <- Sys.which(path.expand(places))
  c(unname(found[nzchar(found)]), "")[1]
}

run_here <- function(map, options, polygons, files, overwrite) {
  folder <- tempfile("patchcensus-")
  dir.create(folder)
  on.exit(unlink(folder, recursive = TRUE))
  of_series <- attr(options, "series")
  options <- with_changes_as_files(options, folder)
  of_program <- names(options) %in% c("band", "nodata", "fill", "crs", "cell_size", "threads")
  if (!is.null(polygons)) writeBin(polygons, files[["regions"]] <- file.path(folder, "regions.shapes"))
  maps <- if (inherits(map, "map_pair")) unclass(map) else list(map)
  if (!is.null(options[["window"]]) && all(vapply(maps, is_written_turned_over, NA))) {
    options[["window"]] <- mirrored_window(options[["window"]], terra::nrow(maps[[1]]))
  }
  last_words <- switch(class(map)[1], map_pair = pair_words, map_series = series_words, map_stack = stack_words,
                       raster_words)
  words <- c("run", "--format=json", if (overwrite) "--overwrite", of_series,
             flags_of(c(options[of_program], files)),
             "--job", to_json(request_of(options[!of_program])),
             last_words(map, folder, options[["nodata"]]))
  call_program(words, read = read_answer)
}

import_map <- function(x, to, overwrite = FALSE, band = NULL, nodata = NULL, fill = NULL, as_is = FALSE,
                       crs = NULL, cell_size = NULL, ...) {
  if (is.character(to)) to <- cluster_map(to)
  if (!nzchar(find_program()) && is_plain_url(x, to$name, band, list(crs, cell_size), list(...))) {
    return(import_url(x, to, overwrite, band, list(nodata = nodata, fill = fill), list(...)))
  }
  layers <- layers_of(x, as_is)
  if (length(layers) != 1) refuse("import_map takes one layer; choose one, as in x[[1]].")
  folder <- tempfile("patchcensus-")
  dir.create(folder)
  on.exit(unlink(folder, recursive = TRUE))
  more <- list(...)
  is_flag <- names(more) %in% c("to_crs", "to_cell_size", "like", "on_top", "asset")
  flags <- flags_of(c(list(name = to$name, band = band, nodata = nodata, fill = fill, crs = crs, cell_size = cell_size),
                      more[is_flag]))
  flags <- c(flags, if (isTRUE(more[["upload"]])) "--upload", "--job", to_json(request_of(more[!is_flag & names(more) != "upload"])))
  words <- c("import", flags, if (overwrite) "--overwrite", raster_words(layers[[1]], folder, nodata))
  call_program(words, environment_for(to$cluster))
  invisible(to)
}

update_map <- function(x, to, tiles = NULL, edits = NULL, reclass = NULL, fill = NULL, overwrite = FALSE,
                       tile_nodata = NULL, as_is = FALSE, ...) {
  folder <- tempfile("patchcensus-")
  dir.create(folder)
  on.exit(unlink(folder, recursive = TRUE))
  is_remote <- inherits(x, "cluster_map")
  if (inherits(to, "cluster_map")) to <- to$name
  places <- if (is_remote) list(from = x$name, name = to) else list(from = path.expand(x), to = path.expand(to))
  places$tile_nodata <- tile_nodata
  words <- c("import", flags_of(c(places, with_changes_as_files(list(edits = edits, fill = fill), folder))),
             "--job", to_json(request_of(list(reclass = reclass, ...))), if (overwrite) "--overwrite",
             if (!is.null(tiles)) series_words(layers_of(tiles, as_is), folder, NULL))
  call_program(words, if (is_remote) environment_for(x$cluster))
  invisible(if (is_remote) replace(x, "name", to) else to)
}

environment_for <- function(cluster) {
  c(PATCHCENSUS_SERVER = paste(cluster$servers, collapse = ","), PATCHCENSUS_TOKEN = cluster$token,
    PATCHCENSUS_CA_FILE = cluster$ca_file)
}

flags_of <- function(values) {
  values <- Filter(Negate(is.null), as.list(values))
  if (inherits(values[["crs"]], "crs")) values$crs <- values$crs$wkt
  sprintf("--%s=%s", gsub("_", "-", names(values)), vapply(values, flag_value, ""))
}

flag_value <- function(value) paste(vapply(value, format, "", scientific = FALSE, digits = 15), collapse = ",")

as_text <- function(bytes) `Encoding<-`(rawToChar(bytes), "UTF-8")

bytes_in <- function(file) readBin(file, "raw", file.size(file))

bytes_from_program <- function(words) call_program(words, read = bytes_in)

want_of_program <- function(command, system = Sys.info()[["sysname"]]) {
  if (system %in% c("Linux", "Windows")) return("The program patchcensus was not found; install its wheel, or set PATCHCENSUS.")
  paste0("This needs the program patchcensus, which exists only for Linux and Windows; ",
         if (command == "import") "import the map from a URL, or on such a machine." else "use a cluster's map, with cluster_map().")
}

# Returns what `read` makes of the file with the program's output. An interrupt ends the program.
call_program <- function(words, environment = NULL, read = function(file) as_text(bytes_in(file))) {
  program <- find_program()
  if (!nzchar(program)) refuse(want_of_program(words[1]))
  output <- tempfile()
  on.exit(unlink(output))
  done <- processx::run(program, words, error_on_status = FALSE, stdout = output,
                        env = c("current", environment), encoding = "UTF-8")
  if (done$status != 0) {
    said <- c(paste0("patchcensus ended with the status ", done$status, "."),
              strsplit(done$stderr, "\n")[[1]])
    sentence <- sub("^patchcensus: ", "", said[length(said)])
    refuse(gsub("--fill (\\S*\\w)( to |, or )", 'fill = "\\1"\\2', sentence, perl = TRUE))
  }
  read(output)
}
