#include "census/region_package.h"

#include <strings.h>

#include "census/class_rows.h"
#include "raster/qgis_style.h"
#include "raster/vector/feature.h"
#include "raster/vector/layer_formats.h"
#include "raster/vector/region_geometry.h"

namespace patchcensus {
namespace {

// A subject's plain values and its metrics, side by side after `row`'s own.
Json flattened(Json row, const Json& subject) {
  for (const auto& [key, value] : subject.items()) {
    if (value.is_primitive() && key != "colour") row[key] = value;
  }
  row.update(subject.at("metrics"));
  return row;
}

Json row_of_region(const Json& region) {
  Json row = Json::object();
  for (const char* key : {"digest", "left_out"}) {
    if (region.contains(key)) row[key] = region.at(key);
  }
  return flattened(row, region.at("landscape"));
}

Json row_of_class(const Json& subject) {
  return flattened({{"class", 0}, {"name", ""}}, subject);
}

// Only the metrics that are no counts can be null.
void add_fields(OGRLayerH layer, const Json& row) {
  for (const auto& [name, value] : row.items()) {
    add_field(layer, name,
              value.is_string()           ? OFTString
              : value.is_number_integer() ? OFTInteger64
                                          : OFTReal);
  }
}

// Each of `parts` holds the values of some more fields. A failure springs the caller's trap.
void add_row(OGRLayerH layer, std::initializer_list<const Json*> parts, Geometry geometry) {
  const Feature feature(GDAL(OGR_F_Create)(GDAL(OGR_L_GetLayerDefn)(layer)));
  int field = 0;
  for (const Json* part : parts) {
    for (const Json& value : *part) {
      if (value.is_string()) {
        GDAL(OGR_F_SetFieldString)(feature.get(), field, value.get<std::string>().c_str());
      } else if (value.is_number_integer()) {
        GDAL(OGR_F_SetFieldInteger64)(feature.get(), field, value.get<int64_t>());
      } else if (value.is_number()) {
        GDAL(OGR_F_SetFieldDouble)(feature.get(), field, value.get<double>());
      }
      ++field;
    }
  }
  if (geometry) GDAL(OGR_F_SetGeometryDirectly)(feature.get(), geometry.release());
  std::ignore = GDAL(OGR_L_CreateFeature)(layer, feature.get());
}

// For SQL: a name in double quotes, or a text in single ones.
std::string between(char quote, std::string_view text) {
  std::string word(1, quote);
  for (const char c : text) word.append(c == quote ? 2 : 1, c);
  return word + quote;
}

// The values of the one column by which a layer is coloured.
class Shading {
 public:
  Shading(const Json& subject, const char* preferred) {
    const Json& metrics = subject.at("metrics");
    field_ = metrics.contains(preferred) ? preferred
             : metrics.empty()           ? "cells"
                                         : metrics.begin().key();
  }

  void add(const Json& row) {
    if (row.at(field_).is_number()) values_.push_back(row.at(field_));
  }

  [[nodiscard]] std::string style(const std::string& colour) const {
    return style_of_regions(field_, values_, colour);
  }

 private:
  std::string field_;
  std::vector<double> values_;
};

class PackageWriter {
 public:
  PackageWriter(GDALDatasetH package, const RegionAttributes& attributes,
                const ResultDocument& result)
      : package_(package), attributes_(attributes), result_(result), rows_(result) {}

  bool write(const RegionLayer& layer, const ErrorTrap& trap) {
    const auto create = GDAL(GDALDatasetCreateLayer);
    const Crs crs = crs_for_geopackage(crs_from(layer.crs).get());
    regions_ = create(package_, "regions", crs.get(), wkbMultiPolygon, nullptr);
    if (has_classes()) classes_ = create(package_, "classes", nullptr, wkbNone, nullptr);
    if (regions_ == nullptr || (has_classes() && classes_ == nullptr)) return false;
    const Json first = Json::parse(result_.regions.front());
    add_region_columns(row_of_region(first));
    if (has_classes()) add_class_columns(row_of_class(absent_class()));
    Shading shading(first.at("landscape"), "ed");
    GDAL(GDALDatasetStartTransaction)(package_, /*force=*/FALSE);
    for (size_t i = 0; i < result_.regions.size() && !trap.sprung(); ++i) {
      add_region(rows_.region_from(result_.regions[i]), layer.regions.at(i), shading);
    }
    if (trap.sprung()) return false;
    embed_style(package_, "regions", shading.style(""));
    if (has_classes()) execute("CREATE INDEX classes_by_class ON classes (class, region)");
    execute("CREATE INDEX regions_by_name ON regions (region)");
    for (const auto& [code, subject] : rows_.classes()) add_view(code, subject);
    return GDAL(GDALDatasetCommitTransaction)(package_) == OGRERR_NONE;
  }

 private:
  // Only a census has them.
  [[nodiscard]] bool has_classes() const { return result_.json.at("run").contains("absent_class"); }

  [[nodiscard]] Json absent_class() const {
    return result_.json.at("run").value("absent_class", Json{{"metrics", Json::object()}});
  }

  void add_region_columns(const Json& of_region) {
    add_field(regions_, "region", OFTString);
    view_columns_ = "r.fid AS OGC_FID, r.geom, r.region";
    std::vector<std::string> taken{"fid", "ogc_fid", "geom", "region"};
    for (const auto& [name, value] : of_region.items()) taken.push_back(name);
    const Json of_class = absent_class().at("metrics");
    for (const auto& [name, value] : of_class.items()) taken.push_back(name);
    for (const RegionAttributes::Field& field : attributes_.fields) {
      std::string name = field.name;
      const auto is_same = [&](const std::string& other) {
        return strcasecmp(name.c_str(), other.c_str()) == 0;
      };
      while (std::ranges::any_of(taken, is_same)) name += '_';
      add_field(regions_, name, field.type, field.subtype);
      view_columns_ += ", r." + between('"', name);
      taken.push_back(name);
    }
    add_fields(regions_, of_region);
  }

  void add_class_columns(const Json& of_class) {
    add_field(classes_, "region", OFTString);
    add_fields(classes_, of_class);
    for (const auto& [name, value] : of_class.items()) {
      if (name != "class" && name != "name") view_columns_ += ", c." + between('"', name);
    }
  }

  void add_region(const Json& region, const Region& drawn, Shading& shading) {
    const Json name = Json::array({region.at("region")});
    const Json own = attributes_.of_region(drawn.name);
    const Json row = row_of_region(region);
    add_row(regions_, {&name, &own, &row}, geometry_of(drawn.polygons));
    shading.add(row);
    if (!has_classes()) return;
    for (const Json& each : region.at("classes")) {
      const Json of_class = row_of_class(each);
      add_row(classes_, {&name, &of_class}, nullptr);
      shading_of_class_.try_emplace(each.at("class"), each, "pland").first->second.add(of_class);
    }
  }

  void add_view(Code code, const Json& subject) {
    const std::string name = fmt::format("class_{}", code);
    execute(fmt::format(R"(CREATE VIEW "{}" AS SELECT {} FROM regions r JOIN classes c )"
                        "ON c.class = {} AND c.region = r.region",
                        name, view_columns_, code));
    execute(fmt::format(
        "INSERT INTO gpkg_contents (table_name, data_type, identifier, description, srs_id) "
        "SELECT '{0}', 'features', '{0}', {1}, srs_id FROM gpkg_contents "
        "WHERE table_name = 'regions'",
        name, between('\'', subject.value("name", ""))));
    execute(fmt::format(
        "INSERT INTO gpkg_geometry_columns SELECT '{}', column_name, geometry_type_name, "
        "srs_id, z, m FROM gpkg_geometry_columns WHERE table_name = 'regions'",
        name));
    embed_style(package_, name, shading_of_class_.at(code).style(subject.value("colour", "")));
  }

  void execute(const std::string& sql) {
    GDAL(GDALDatasetReleaseResultSet)
    (package_, GDAL(GDALDatasetExecuteSQL)(package_, sql.c_str(), nullptr, nullptr));
  }

  GDALDatasetH package_;
  const RegionAttributes& attributes_;
  const ResultDocument& result_;
  ClassRows rows_;
  OGRLayerH regions_ = nullptr;
  OGRLayerH classes_ = nullptr;
  std::string view_columns_;
  std::map<Code, Shading> shading_of_class_;
};

}  // namespace

Result<> write_region_package(const StagedOutput& output, const RegionLayer& layer,
                              const RegionAttributes& attributes, const ResultDocument& result) {
  if (layer.regions.size() != result.regions.size()) {
    return fail(Problem::failed, "The result has {} regions where {} were sent; run the job again.",
                result.regions.size(), layer.regions.size());
  }
  TRY(load_gdal());
  register_all_drivers();
  const ErrorTrap trap;
  Dataset dataset(GDAL(GDALCreate)(GDAL(GDALGetDriverByName)("GPKG"), output.path().c_str(), 0, 0,
                                   0, GDT_Unknown, nullptr));
  const bool is_filled =
      dataset && PackageWriter(dataset.get(), attributes, result).write(layer, trap);
  dataset.reset();
  if (!is_filled || trap.sprung()) return output.cannot_write(trap.reason());
  return {};
}

}  // namespace patchcensus
