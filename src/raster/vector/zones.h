// A raster of zones as regions: the outlines of its cells, by value.
//
// A region has the cells whose centres it holds. So this samples the zones at each centre, whatever
// their grid and their CRS.
#pragma once

#include "raster/gdal.h"

namespace patchcensus {

inline constexpr const char* zones_layer = "traced zones";

// A dataset whose one layer has the polygons in the order of their values, which are in `field`.
// Cells without data are in no zone. `raster` is null for a folder of tiles. Requires: all of
// GDAL's drivers are registered.
[[nodiscard]] Result<Dataset> layer_of_zones(GDALDatasetH raster, const std::string& path,
                                             const std::string& field);

[[nodiscard]] inline tl::unexpected<Error> zones_have_no_field() {
  return fail(Problem::bad_input,
              "A raster's zones are named by their values; leave out --region-field.");
}

[[nodiscard]] inline tl::unexpected<Error> zones_have_no_layer() {
  return fail(Problem::bad_input,
              "--region-layer chooses a layer of shapes, and a raster of zones has none; name the "
              "file of shapes, or leave out the layer.");
}

}  // namespace patchcensus
