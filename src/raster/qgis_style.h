// Styles in QGIS's format, QML, so that our files are readable as soon as they are opened.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "raster/gdal.h"

namespace patchcensus {

// Polygons in five shades, each for a fifth of the `values` of `field`. `colour` is "#rrggbb", or
// empty for blue.
[[nodiscard]] std::string style_of_regions(const std::string& field, std::vector<double> values,
                                           const std::string& colour);

// Points whose size and colour follow their field "cells".
[[nodiscard]] std::string style_of_patch_points();

// Polygons in the same colours.
[[nodiscard]] std::string style_of_patch_polygons();

// A raster of the ids of patches, which lie from `least` to `largest`.
[[nodiscard]] std::string style_of_ids(double least, double largest);

// A raster of sizes, with a colour for each power of ten from `least` on.
[[nodiscard]] std::string style_of_sizes(double least, std::string_view unit);

// A raster in ten equal steps from `least` to `most`. The first and the last are open.
[[nodiscard]] std::string style_of_range(double least, double most);

// A cell gets the colour of the first band whose end is not below its value.
struct ColourBand {
  double up_to = 0;
  std::string colour;
  std::string label;
};
[[nodiscard]] std::string style_of_bands(const std::vector<ColourBand>& bands);

// The same for RasterLayout::colours. Requires: the bands end on bytes.
[[nodiscard]] std::vector<uint32_t> colours_of_bytes(const std::vector<ColourBand>& bands);

// Whether the file holds one of the styles above, exactly as it was written.
[[nodiscard]] bool is_unchanged_style_of_ours(const std::filesystem::path& file);

// Makes `style` the default of a GeoPackage's layer. A failure springs the caller's trap.
void embed_style(GDALDatasetH package, const std::string& layer, const std::string& style);

}  // namespace patchcensus
