// Edits and barriers as the API takes them: GeoJSON, read as regions/geojson.h does, without GDAL.
#pragma once

#include "edits/shapes.h"
#include "regions/json_view.h"

namespace patchcensus {

// From a FeatureCollection, a Feature or a bare geometry.
[[nodiscard]] Result<Shapes> shapes_from_geojson(JsonView geojson, ShapeUse use);

// What that reads as the same shapes. Its geometries are WKB, and lines of one pen are one feature.
[[nodiscard]] std::string to_geojson(const Shapes& shapes, ShapeUse use);

// Adds a little-endian LineString, Polygon, MultiLineString or MultiPolygon of two dimensions.
[[nodiscard]] Result<> add_wkb(std::string_view wkb, const std::string& name,
                               DrawnFeature& feature);

}  // namespace patchcensus
