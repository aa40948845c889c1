// The key-value metadata of a table's Parquet file, which say where its map lies.
//
// "patchcensus" is always there: {"transform": GDAL's six numbers, "crs": WKT or ""}. A table with
// points also has "geo", as GeoParquet 1.1 defines it.
#pragma once

#include <map>

#include "grid/map_info.h"
#include "table/schema.h"

namespace patchcensus {

using TableMetadata = std::map<std::string, std::string>;

// Loads GDAL only for a table with points on a map with a CRS.
[[nodiscard]] Result<TableMetadata> table_metadata(const TableSchema& schema, const MapInfo& map);

// Empty if the CRS cannot be read.
[[nodiscard]] Result<std::string> projjson_text_of(const std::string& wkt);

// Has only the transform and the CRS.
[[nodiscard]] Result<MapInfo> map_of_table(const TableMetadata& metadata);

}  // namespace patchcensus
