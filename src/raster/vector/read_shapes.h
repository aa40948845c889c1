// Edits or barriers from a file in any format that OGR reads.
#pragma once

#include "edits/shapes.h"

namespace patchcensus {

// As in QGIS, FILE|layername=NAME chooses one of several layers.
inline constexpr std::string_view layer_mark = "|layername=";

// `outputs` are as in RasterOptions. A file named *.shapes holds GeoJSON as the API takes it. The
// clients write those, since another format may not keep their CRS.
[[nodiscard]] Result<Shapes> shapes_from_file(const std::string& path, ShapeUse use,
                                              const std::vector<std::string>& outputs = {});

}  // namespace patchcensus
