// How large the cells of a placed map are on the ground, and how far to trust that size.
#pragma once

#include <ogr_srs_api.h>

#include "grid/map_info.h"
#include "raster/advice.h"
#include "raster/crs/coordinates.h"

namespace patchcensus {

// What the numbers of a geotransform refer to.
struct Reference {
  OGRSpatialReferenceH crs = nullptr;  // With x before y. Null if the map has none.
  AxisUnit unit;                       // As the source states it apart from the CRS, if it does.
  Remedies remedies = remedies_for_files();
  bool lacks_origin = false;  // If so, nothing tells how the projection distorts the map.
};

// Sets the cells' size from the map's shape and transform, and adds any warnings about it.
void measure_cells(MapInfo& map, const Reference& reference);

// A sentence's end. It recommends a CRS in which the map is measured truly.
[[nodiscard]] std::string advice_to_reproject(const MapInfo& map, const Reference& reference);

// If the map lies where it would if its coordinates were kilometres, a sentence's end that says
// what to do. Otherwise it is empty. terra and stars drop that unit from a netCDF file's
// coordinates.
[[nodiscard]] std::string doubt_about_kilometres(const MapInfo& map, const Reference& reference,
                                                 std::string_view input = "INPUT");

// The map then gets no areas or lengths, and a warning that says why.
void give_up_on_sizes(MapInfo& map, std::string_view because, std::string_view advice);

// False for null.
[[nodiscard]] bool is_geographic(OGRSpatialReferenceH crs);
[[nodiscard]] bool is_projected(OGRSpatialReferenceH crs);

}  // namespace patchcensus
