// A result by regions as a GeoPackage, styled for QGIS.
//
// Its layer "regions" has each region's polygons, the user's own attributes and the metrics of its
// landscape. Its table "classes" has a row for each class in each region. For each class, a layer
// such as "class_10" joins the two. Those are views, so the polygons are stored only once.
#pragma once

#include "census/result_text.h"
#include "raster/publishing/staged_output.h"
#include "raster/vector/read_regions.h"

namespace patchcensus {

// The result's regions are in the layer's order.
[[nodiscard]] Result<> write_region_package(const StagedOutput& output, const RegionLayer& layer,
                                            const RegionAttributes& attributes,
                                            const ResultDocument& result);

}  // namespace patchcensus
