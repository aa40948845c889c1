#include "raster/vector/read_shapes.h"

#include "base/text.h"
#include "edits/shape_text.h"
#include "raster/files/snapshot.h"
#include "raster/vector/feature.h"
#include "raster/vector/open_layer.h"
#include "raster/vector/region_geometry.h"
#include "regions/geojson.h"

namespace patchcensus {
namespace {

constexpr double arc_step_degrees = 0.1;

Result<> add_geometry(OGRGeometryH geometry, const std::string& name, DrawnFeature& feature) {
  if (geometry == nullptr || GDAL(OGR_G_IsEmpty)(geometry) != 0) return {};
  if (GDAL(OGR_G_HasCurveGeometry)(geometry, FALSE) != 0) {
    const Geometry straight(GDAL(OGR_G_GetLinearGeometry)(geometry, arc_step_degrees, nullptr));
    return straight ? add_geometry(straight.get(), name, feature) : not_a_shape(name, "broken arc");
  }
  const auto type = GDAL(OGR_GT_Flatten)(GDAL(OGR_G_GetGeometryType)(geometry));
  if (GDAL(OGR_GT_IsSubClassOf)(type, wkbGeometryCollection) != 0) {
    for (int i = 0; i < GDAL(OGR_G_GetGeometryCount)(geometry); ++i) {
      TRY(add_geometry(GDAL(OGR_G_GetGeometryRef)(geometry, i), name, feature));
    }
    return {};
  }
  if (type == wkbPoint) {
    feature.points.push_back({GDAL(OGR_G_GetX)(geometry, 0), GDAL(OGR_G_GetY)(geometry, 0)});
    return {};
  }
  if (type != wkbLineString && type != wkbPolygon) {
    return not_a_shape(name, text_of(GDAL(OGRGeometryTypeToName)(type)));
  }
  GDAL(OGR_G_FlattenTo2D)(geometry);
  GDAL(OGR_G_CloseRings)(geometry);
  std::string wkb(GDAL(OGR_G_WkbSize)(geometry), '\0');
  GDAL(OGR_G_ExportToWkb)(geometry, wkbNDR, reinterpret_cast<unsigned char*>(wkb.data()));
  return add_wkb(wkb, name, feature);
}

bool has_text(OGRFeatureH row) {
  std::string all;
  for (int i = 0; i < GDAL(OGR_F_GetFieldCount)(row); ++i)
    all += GDAL(OGR_F_GetFieldAsString)(row, i);
  return !trimmed(all).empty();
}

// In a file of text, GDAL takes a geometry that it cannot parse for none at all.
Result<Shapes> read_layer(const std::string& path, const std::string& layer_name, ShapeUse use) {
  register_all_drivers();
  const ErrorTrap trap;
  if (path.ends_with(".shapes") && open_file(path)) {
    const std::string text = text_in(path);
    TRY_ASSIGN(const JsonView geojson, JsonView::of_object(text));
    return shapes_from_geojson(geojson, use);
  }
  RegionFile file;
  TRY_ASSIGN(OGRLayerH layer,
             open_layer(file, path, default_region_field, layer_name, trap, /*takes_zones=*/false));
  OGRFeatureDefnH fields = GDAL(OGR_L_GetLayerDefn)(layer);
  const int of_class = GDAL(OGR_FD_GetFieldIndex)(fields, class_field);
  const int of_width = GDAL(OGR_FD_GetFieldIndex)(fields, width_field);
  const int of_name =
      use == ShapeUse::at ? GDAL(OGR_FD_GetFieldIndex)(fields, default_region_field) : -1;
  TRY(file.check_not_rewritten(layer, of_name));
  ShapeGatherer gatherer(use);
  const bool is_csv = file.driver() == "CSV";
  size_t count = 0;
  for (; const Feature feature{GDAL(OGR_L_GetNextFeature)(layer)}; ++count) {
    const auto text_in = [&](int field) {
      const bool matters = field >= 0 && use != ShapeUse::barriers;
      return matters ? GDAL(OGR_F_GetFieldAsString)(feature.get(), field) : "";
    };
    if (GDAL(OGR_F_GetGeometryRef)(feature.get()) == nullptr &&
        (file.is_json() || (is_csv && has_text(feature.get())))) {
      return fail(Problem::bad_input,
                  "The region '{}' has no geometry that can be read; correct it, or leave it out.",
                  gatherer.next_name());
    }
    DrawnFeature drawn{text_in(of_class), text_in(of_width), text_of(text_in(of_name))};
    drawn.is_blank_row = use == ShapeUse::at && is_csv && !has_text(feature.get());
    TRY(add_geometry(GDAL(OGR_F_GetGeometryRef)(feature.get()), gatherer.next_name(), drawn));
    TRY(gatherer.add(std::move(drawn)));
  }
  if (trap.sprung()) return unreadable_regions(path, trap);
  TRY(file.check_count(count, path));
  OGRSpatialReferenceH crs = GDAL(OGR_L_GetSpatialRef)(layer);
  const std::string wkt = crs != nullptr ? wkt_of(crs) : "";
  return gatherer.finish(is_stand_in_for_no_crs(wkt) ? "" : wkt);
}

}  // namespace

Result<Shapes> shapes_from_file(const std::string& path, ShapeUse use,
                                const std::vector<std::string>& outputs) {
  const size_t mark = path.rfind(layer_mark);
  const std::string file = path.substr(0, mark);
  const std::string layer = mark == path.npos ? "" : path.substr(mark + layer_mark.size());
  TRY_ASSIGN(const auto files, Snapshot::of(file, {.outputs = outputs}));
  return files->run([&] { return read_layer(file, layer, use); })
      .map_error(std::bind_front(about_shapes, use));
}

}  // namespace patchcensus
