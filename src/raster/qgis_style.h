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

// Makes `style` the default of a GeoPackage's layer. A failure springs the caller's trap.
void embed_style(GDALDatasetH package, const std::string& layer, const std::string& style);

}  // namespace patchcensus
