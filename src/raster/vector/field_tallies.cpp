#include "raster/vector/field_tallies.h"

#include <cmath>

#include "base/text.h"
#include "raster/vector/feature.h"

namespace patchcensus {
namespace {

bool is_blank(OGRFeatureH feature, int field) {
  return *GDAL(OGR_F_GetFieldAsString)(feature, field) == '\0';
}

}  // namespace

FieldTallies::FieldTallies(OGRLayerH layer, const TableSchema& schema) {
  for (const TableColumn& column : schema) {
    if (column.type == ColumnType::point || column.type == ColumnType::polygons) continue;
    tallies_.push_back({column.name, column.type});
  }
  OGRFeatureDefnH fields = GDAL(OGR_L_GetLayerDefn)(layer);
  int field = GDAL(OGR_FD_GetFieldCount)(fields) - static_cast<int>(tallies_.size());
  for (Tally& tally : tallies_) {
    tally.field = field++;
    if (tally.field < 0) continue;
    tally.field_name = GDAL(OGR_Fld_GetNameRef)(GDAL(OGR_FD_GetFieldDefn)(fields, tally.field));
  }
}

void FieldTallies::Tally::add(OGRFeatureH feature) {
  if (field < 0) return;
  if (type == ColumnType::text) {
    // Formats with fields of a fixed width fill them with spaces.
    const std::string_view text = trimmed(GDAL(OGR_F_GetFieldAsString)(feature, field));
    hashes += std::hash<std::string_view>()(text);
    return;
  }
  const double value = GDAL(OGR_F_GetFieldAsDouble)(feature, field);
  if (type != ColumnType::real) {
    hashes += std::hash<double>()(value);
  } else if (std::isfinite(value)) {
    sizes += std::abs(value);
  }
  if (type == ColumnType::real && (std::isnan(value) || (value == 0 && is_blank(feature, field)))) {
    ++blanks;
  }
}

void FieldTallies::add(OGRFeatureH feature) {
  for (Tally& tally : tallies_) tally.add(feature);
}

std::optional<std::string> FieldTallies::first_changed_in(OGRLayerH layer) const {
  std::vector<Tally> found;
  for (const Tally& tally : tallies_) {
    const int field =
        GDAL(OGR_FD_GetFieldIndex)(GDAL(OGR_L_GetLayerDefn)(layer), tally.field_name.c_str());
    if (field < 0) return tally.column;
    found.push_back({.type = tally.type, .field = field});
  }
  GDAL(OGR_L_ResetReading)(layer);
  double rows = 0;
  for (; const Feature feature{GDAL(OGR_L_GetNextFeature)(layer)}; ++rows) {
    for (Tally& tally : found) tally.add(feature.get());
  }
  for (size_t i = 0; i < found.size(); ++i) {
    const Tally& written = tallies_[i];
    const double rounding = 1e-6 * written.sizes + 1e-12 * rows;
    if (found[i].hashes != written.hashes || found[i].blanks < written.blanks ||
        std::abs(found[i].sizes - written.sizes) > rounding) {
      return written.column;
    }
  }
  return std::nullopt;
}

}  // namespace patchcensus
