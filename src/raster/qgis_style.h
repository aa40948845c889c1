// Styles in QGIS's format, QML, so that our files are readable as soon as they are opened.
#pragma once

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

// A raster of ids from 1 to `largest`, in colours that differ between nearby ids.
[[nodiscard]] std::string style_of_ids(double largest);

// A raster of sizes, with a colour for each power of ten from `least` on.
[[nodiscard]] std::string style_of_sizes(double least, std::string_view unit);

// Makes `style` the default of a GeoPackage's layer. A failure springs the caller's trap.
void embed_style(GDALDatasetH package, const std::string& layer, const std::string& style);

}  // namespace patchcensus
