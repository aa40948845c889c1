# Several maps in one request, such as the years of a series.

most_layers <- 200

# What each map alone would have given, by its name. A result without layers is one, and has no name.
results_in <- function(result) {
  if (is.null(result[["layers"]])) return(list(result))
  usual <- result$run[names(result$run) != "maps"]
  results <- Map(function(layer, own) {
    own <- own[!names(own) %in% c("name", "version")]
    run <- Filter(Negate(is.null), replace(usual, names(own), own))
    c(layer[names(layer) != "layer"], list(run = run))
  }, result$layers, result$run$maps)
  structure(results, names = vapply(result$layers, `[[`, "", "layer"))
}

# `jobs` are from run_job. Their layers are numbered in order, unless they keep their names.
metrics_by_layer <- function(jobs, keeps_names) {
  results <- do.call(c, lapply(jobs, function(job) results_in(job$result)))
  layers <- if (keeps_names && !is.null(names(results))) names(results) else seq_along(results)
  columns <- with_rows_for_empty_layers(lapply(unname(results), metric_columns))
  join <- function(name) unlist(lapply(columns, `[[`, name))
  joined <- if (length(columns) == 1) columns[[1]] else sapply(names(columns[[1]]), join, simplify = FALSE)
  rows <- vapply(columns, function(each) length(each$value), 0L)
  table <- tibble::as_tibble(c(list(layer = rep(layers, rows)), joined))
  structure(with_region_values(table, jobs[[1]]$region_values), unlike_classes = attr(jobs, "unlike_classes"))
}

# A layer without any class gets the rows of the others' classes. Otherwise the table could not tell
# background, where their amounts are 0, from no-data, and might lack that layer altogether.
with_rows_for_empty_layers <- function(layers) {
  is_empty <- !vapply(layers, function(each) "class" %in% each$level, NA)
  if (!any(is_empty) || all(is_empty)) return(layers)
  rows <- do.call(rbind, lapply(layers[!is_empty], function(each) {
    is_wanted <- each$level == "class" & !duplicated(paste(each$class, each$metric))
    as.data.frame(lapply(each[c("level", "class", "id", "metric", "value")], `[`, is_wanted))
  }))
  rows <- rows[!duplicated(rows[c("class", "metric")]), ]
  rows <- rows[order(rows$class), ]
  is_amount <- rows$metric %in% amount_metrics & !is.na(rows$value)
  layers[is_empty] <- lapply(layers[is_empty], function(layer) {
    has_cells <- attr(layer, "has_cells")
    added <- lapply(rows, rep, length(has_cells))
    added$value <- ifelse(is_amount & rep(has_cells, each = nrow(rows)), 0, NA_real_)
    added$region <- rep(attr(layer, "regions"), each = nrow(rows))
    Map(c, added[names(layer)], layer)
  })
  layers
}

# As on a cluster, only * is special. NULL if `x` is no pattern or matches no file.
files_matching <- function(x) {
  if (!is.character(x) || length(x) != 1 || !grepl("*", x, fixed = TRUE) || file.exists(x)) return(NULL)
  files <- Sys.glob(gsub("([[?])", "[\\1]", path.expand(x)))
  if (length(files) > 0) sort(files, method = "radix")
}

# As the program names layers: by their paths, if two have the same stem.
stems_of <- function(files) {
  stems <- sub("[.][^.]*$", "", basename(files))
  if (anyDuplicated(stems)) files else stems
}

# The maps as one series, if one command or request can take them, and otherwise as they are.
# A command gives all its files the same band and the same window.
in_fewest_commands <- function(maps, options) {
  if (!length(maps) %in% 2:most_layers || identical(options[["band"]], "all")) return(maps)
  if (fit_one_request(maps)) return(list(on_one_cluster(maps)))
  series <- list(structure(maps, class = "map_series"))
  if (all(vapply(maps, is.character, NA))) return(if (anyDuplicated(path.expand(unlist(maps)))) maps else series)
  if (!all(vapply(maps, inherits, NA, "SpatRaster"))) return(maps)
  if (!is.null(options[["window"]]) && any(vapply(maps, is_written_turned_over, NA))) return(maps)
  sources <- do.call(rbind, lapply(maps, terra::sources, bands = TRUE))
  is_stored <- unlist(Map(is_as_stored, maps, sources$source))
  if (all(is_stored) && is_whole_stack(sources)) return(list(structure(sources$source[1], class = "map_stack")))
  has_one_band <- length(unique(ifelse(is_stored, sources$bands, 1))) == 1
  if (has_one_band && !anyDuplicated(sources$source[is_stored])) series else maps
}

fit_one_request <- function(maps) {
  if (!all(vapply(maps, inherits, NA, "cluster_map"))) return(FALSE)
  names <- unlist(lapply(maps, `[[`, "name"))
  accounts <- unique(lapply(maps, function(map) c(sort(map$cluster$servers), map$cluster$token)))
  length(accounts) == 1 && length(names) == length(maps) && !anyDuplicated(names) &&
    !any(grepl("*", names, fixed = TRUE))
}

# terra counts an alpha band as a layer, and the program does not.
is_whole_stack <- function(sources) {
  if (length(unique(sources$source)) > 1) return(FALSE)
  bands <- grep("^Band [0-9]+ ", terra::describe(sources$source[1]), value = TRUE)
  identical(as.integer(sources$bands), seq_along(bands)) && !any(grepl("ColorInterp=Alpha", bands))
}

# The program's last words for a series.
series_words <- function(maps, folder, nodata) {
  words <- lapply(seq_along(maps), function(layer) {
    dir.create(file.path(folder, layer))
    raster_words(maps[[layer]], file.path(folder, layer), nodata)
  })
  flags <- unique(Filter(length, lapply(words, utils::head, -2)))
  c(unlist(flags), "--", vapply(words, utils::tail, "", 1))
}

stack_words <- function(file, folder, nodata) c("--band", "all", "--", unclass(file))

plot_trend <- function(table, metric = NULL, of_class = NULL, ...) {
  trend <- trend_of(table, metric, of_class)
  numbers <- numbers_in_names(rownames(trend))
  places <- if (is.null(numbers)) seq_len(nrow(trend)) else numbers
  usual <- list(type = "o", pch = 20, lty = 1, col = grDevices::hcl.colors(ncol(trend), "Dark 3"), xlab = "",
                ylab = attr(trend, "metric"), xaxt = if (is.null(numbers)) "n" else "s")
  style <- utils::modifyList(usual, list(...))
  do.call(graphics::matplot, c(list(sort(places), trend[order(places), , drop = FALSE]), style))
  if (is.null(numbers)) graphics::axis(1, places, rownames(trend), las = 2)
  if (ncol(trend) %in% 2:20) {
    graphics::legend("topright", colnames(trend), col = style$col, lty = style$lty, bty = "n", cex = 0.8)
  }
  invisible(structure(trend, metric = NULL))
}

# A row for each layer, and a column for each region, or else for each class.
trend_of <- function(table, metric, of_class) {
  if (length(metric) > 1 || length(of_class) > 1) refuse("Plot one metric, and give of_class one class at most.")
  layers <- unique(table$layer)
  has_regions <- "region" %in% names(table)
  rows <- table[table$level != "patch" & (is.null(of_class) | table$class %in% of_class), ]
  if (!is.null(of_class) && nrow(rows) == 0) refuse("No layer has the class ", of_class, ".")
  if (has_regions && is.null(of_class)) rows <- rows[rows$level == "landscape", ]
  metric <- c(metric, intersect(c("pland", "ed"), rows$metric), rows$metric)[1]
  if (!metric %in% rows$metric) {
    if (is.null(of_class) && (is.na(metric) || metric %in% table$metric)) {
      refuse("That is a metric of classes, and each region has several; choose one with of_class.")
    }
    refuse("Choose a metric that this table has: ", toString(unique(rows$metric)), ".")
  }
  rows <- rows[rows$metric == metric, ]
  if (any(rows$level == "class")) rows <- rows[rows$level == "class", ]
  unlike <- attr(table, "unlike_classes")
  if (length(layers) > 1 && any(unlike %in% rows$class)) refuse(names(unlike)[unlike %in% rows$class][1])
  keys <- as.character(if (has_regions) rows$region else ifelse(is.na(rows$class), "landscape", rows$class))
  trend <- matrix(NA_real_, length(layers), length(unique(keys)), dimnames = list(as.character(layers), unique(keys)))
  if (rows$level[1] == "class" && metric %in% amount_metrics && !all(is.na(rows$value))) {
    trend[has_data(table, layers, if (has_regions) colnames(trend))] <- 0
  }
  trend[cbind(match(rows$layer, layers), match(keys, unique(keys)))] <- rows$value
  structure(trend, metric = metric)
}

# For each layer, and for each of these regions. A landscape without data has only zeros and NA.
has_data <- function(table, layers, regions) {
  rows <- table[!is.na(table$value) & (table$level == "class" | table$value != 0), ]
  if (is.null(regions)) return(layers %in% rows$layer)
  base::table(factor(rows$layer, layers), factor(as.character(rows$region), regions)) > 0
}

# If the names differ only in a number, such as a year.
numbers_in_names <- function(names) {
  last_number <- "[0-9]+(?=[^0-9]*$)"
  numbers <- as.numeric(regmatches(names, regexpr(last_number, names, perl = TRUE)))
  rests <- unique(sub(last_number, "*", names, perl = TRUE))
  if (length(unique(numbers)) == length(names) && length(rests) == 1) numbers
}
