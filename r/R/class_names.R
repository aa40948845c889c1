# The names of a map's classes, on their way to the program. It tells from them which class is
# no-data, and whether a code means the same in two maps.

# A table of codes and their names in the active category, or NULL.
class_names_of <- function(map) {
  if (!terra::is.factor(map)[1]) return(NULL)
  table <- terra::levels(map)[[1]]
  is_named <- !is.na(table[[1]]) & has_text(table[[2]])
  if (any(is_named)) data.frame(code = as.numeric(table[[1]][is_named]), name = as.character(table[[2]][is_named]))
}

has_names_of_its_own <- function(map, stored) {
  names <- class_names_of(map)
  band <- terra::sources(map, bands = TRUE)$bands
  !is.null(names) && !identical(names, class_names_of(stored[[band]]))
}

# As the program's own maps have them. Unlike categories, this takes any code.
write_class_names <- function(names, file) {
  if (is.null(names)) return(invisible())
  text <- gsub("<", "&lt;", gsub("&", "&amp;", enc2utf8(names$name), fixed = TRUE, useBytes = TRUE),
               fixed = TRUE, useBytes = TRUE)
  items <- paste0('<MDI key="CLASS_', sprintf("%.0f", names$code), '">', text, "</MDI>")
  side_file <- paste0(file, ".aux.xml")
  # GDAL keeps a CRS there that a GeoTIFF cannot hold.
  crs <- if (file.exists(side_file)) grep("<SRS", readLines(side_file), value = TRUE)
  band <- c('<PAMRasterBand band="1"><Metadata>', items, "</Metadata></PAMRasterBand>")
  writeLines(c("<PAMDataset>", crs, band, "</PAMDataset>"), side_file, useBytes = TRUE)
}

# The layers of a stars map's factor, each with the names that its levels had.
with_names_of_levels <- function(layers, cells) {
  if (!anyNA(suppressWarnings(as.numeric(levels(cells))))) return(layers)
  lapply(layers, `levels<-`, data.frame(code = classes_of_levels(cells), name = levels(cells)))
}
