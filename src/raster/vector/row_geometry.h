// The geometry that the rows of a table get in a GIS layer.
//
// A patch without an outline is the centre of its first cell, which unlike its centroid always lies
// inside it. A link is the line between the centres of the nearest cells of its two patches.
#pragma once

#include <ogr_api.h>

#include "grid/map_info.h"
#include "table/schema.h"

namespace patchcensus {

struct RowGeometry {
  OGRwkbGeometryType type = wkbUnknown;
  std::string style;  // For QGIS. Empty if its default will do.

  // The caller owns what this gives, which is null for a malformed polygon. Requires: load_gdal()
  // has succeeded.
  std::function<OGRGeometryH(const MapInfo& map, const TableBatch& batch, size_t row)> make;
};

// Fails if the table's rows lie nowhere.
[[nodiscard]] Result<RowGeometry> row_geometry_of(const TableSchema& schema);

}  // namespace patchcensus
