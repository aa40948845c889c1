#include "sim/requests.h"

#include "metrics/measure.h"
#include "support/drawn_map.h"
#include "synth/synth.h"

namespace patchcensus::sim {
namespace {

std::shared_ptr<const CellSource> draw_map(Shape shape, Dice& dice) {
  std::mt19937_64 random(dice.next());
  auto map = std::make_shared<DrawnMap>(DrawnMap::random(shape, {10, 20, -7, no_data}, random));
  map->about.cell = {10, 20};
  if (dice.chance(0.4)) {
    map->about.lay_on({6'378'137, 0.003, 90, -100.0 / static_cast<double>(shape.rows), 0.01});
  }
  return map;
}

Json in_the_maps_coordinates(const Json& features) {
  return {{"type", "FeatureCollection"},
          {"crs", {{"properties", {{"name", "map"}}}}},
          {"features", features}};
}

// Triangles that overlap and share names. Each comes twice: where a drawn map lies, and where a
// synthetic one does.
Json draw_polygons(Shape map, Dice& dice) {
  const auto halves = [&](int64_t side) { return 0.5 * dice.between(1, 2 * side); };
  const auto cols = static_cast<double>(map.cols);
  const auto rows = static_cast<double>(map.rows);
  Json features = Json::array();
  for (uint32_t left = dice.between(1, 4); left > 0; --left) {
    const double x = halves(map.cols);
    const double y = halves(map.rows);
    const double other_x = x + dice.one_of({-1, 1}) * halves(map.cols);
    const double other_y = y + dice.one_of({-1, 1}) * halves(map.rows);
    Json drawn = {{x, y}, {other_x, y}, {x, other_y}, {x, y}};
    Json synthetic = drawn;
    for (Json& at : synthetic) {
      at = {10 * (at[0].get<double>() - cols / 2), 10 * (rows / 2 - at[1].get<double>())};
    }
    const Json parts = Json::array({Json::array({drawn}), Json::array({synthetic})});
    features.push_back({{"properties", {{"name", dice.below(3)}}},
                        {"geometry", {{"type", "MultiPolygon"}, {"coordinates", parts}}}});
  }
  return in_the_maps_coordinates(features);
}

// Likewise, each where a drawn map lies and where a synthetic one does.
Json draw_points(Shape map, Dice& dice) {
  Json features = Json::array();
  for (uint32_t left = dice.between(1, 3); left > 0; --left) {
    const double x = dice.below(map.cols);
    const double y = dice.below(map.rows);
    for (const Json& at : {Json{x, y}, Json{10 * x - static_cast<double>(5 * map.cols),
                                            static_cast<double>(5 * map.rows) - 10 * y}}) {
      features.push_back({{"properties", {{"name", features.size()}}},
                          {"geometry", {{"type", "Point"}, {"coordinates", at}}}});
    }
  }
  return in_the_maps_coordinates(features);
}

// Any of those that are declared: one for the table, one for the map and one for the statistics.
void draw_measures(Dice& dice, Json& body) {
  const auto any = [&]() -> auto& { return all_measures()[dice.below(all_measures().size())]; };
  if (body["patches"] == true) body["patch_metrics"] = Json::array({any().name});
  if (const MeasureKind& kind = any(); kind.is_one_number() && body.contains("labels")) {
    body["labels"] = kind.name;
  }
  if (const MeasureKind& kind = any(); kind.has_statistics) {
    body["metrics"] = Json::array({"np", kind.name, "medians"});
  }
  body["radius"] = "40m";
  if (body.dump().find(R"("group")") != std::string::npos) body["gap"] = "40m";
  body["similarity"] = {{"10:20", 0.5}};
  body["contrast"] = {{"10:20", 0.3}};
  body["convention"] = dice.one_of({"fragstats", "landscapemetrics"});
}

}  // namespace

Request draw_census(uint64_t number, Shape map, Dice& dice) {
  Json body = {{"raster", map_name}, {"max_classes", number}};
  body["connectivity"] = dice.one_of({4, 8});
  body["patches"] = dice.chance(0.6);
  if (dice.chance(0.25)) body["labels"] = dice.one_of({"id", "area", "cells"});
  if (dice.chance(0.9)) body["metrics"] = Json::array({"np", "ed", "lpi", "area_sd", "frac_md"});
  if (dice.chance(0.2)) body["tile"] = dice.between(1, 4);
  if (dice.chance(0.25)) {
    body["edge_depth"] = dice.between(1, 2);
    body["metrics"] = Json::array({"np", "ed", "tca", "ncore_sd", "dcore_md"});
  }
  if (dice.chance(0.25)) draw_measures(dice, body);
  const auto has = [&](const char* table) { return body.value(table, false); };
  if (dice.chance(0.1) && (has("patches") || has("polygons") || has("links")))
    body["min_cells"] = 2;
  if (dice.chance(0.2)) body["reclass"]["10"] = dice.one_of<Json>({Json(20), Json()});
  if (dice.chance(0.1)) {  // Too long for the ledger.
    for (int code = 1'000; code < 1'300; ++code) body["reclass"][std::to_string(code)] = 10;
    body["reclass"]["20"] = 10;
  }
  if (dice.chance(0.2)) {
    const uint32_t col = dice.below(map.cols);
    const uint32_t row = dice.below(map.rows);
    body["window"] = {col, row, dice.between(1, map.cols - col), dice.between(1, map.rows - row)};
  }
  if (body.contains("labels") || dice.chance(0.7)) return {number, body};
  // The program refuses mesh_cbc beside a gap.
  if (dice.chance(0.3) && !body.contains("gap")) body["metrics"].push_back("mesh_cbc");
  if (dice.chance(0.3)) {
    body["grid"] = std::max(map.cols, map.rows) / dice.between(1, 3) + 1;
    return {number, body};
  }
  body["region_field"] = "name";
  const bool has_points = dice.chance(0.2);
  if (has_points) body["radii"] = Json::array({"25m", "60m"});
  const Json regions = has_points ? draw_points(map, dice) : draw_polygons(map, dice);
  return {.number = number,
          .body = body,
          .geojson = std::make_shared<const std::string>(regions.dump())};
}

Request draw_query(uint64_t number, Shape map, Dice& dice) {
  Request request = draw_census(number, map, dice);
  Json& body = request.body;
  for (const char* name : {"patches", "labels", "patch_metrics", "min_cells"}) body.erase(name);
  // Without medians it has one pass, and may be cut by place.
  if (dice.chance(0.5)) body["metrics"] = Json::array({"np", "ed", "lpi", "area_sd"});
  if (dice.chance(0.4)) body["raster"] = dice.one_of<Json>({Json("la*"), Json::array({map_name})});
  return request;
}

Request draw_import(uint64_t number, Shape map, Dice& dice) {
  Json body = {{"name", map_name}, {"overwrite", dice.chance(0.8)}};
  if (dice.chance(0.6)) return {number, body, draw_map(map, dice)};
  const std::string preset = dice.one_of({"percolation", "checkerboard", "spiral"});
  body["synth"] = {{"preset", preset}, {"size", {map.cols, map.rows}}, {"seed", number}};
  return {number, body, open_synthetic({preset, map, number}).value()};
}

}  // namespace patchcensus::sim
