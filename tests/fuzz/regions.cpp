// Polygons, as an analyst sends them and as they are stored for the workers, and tasks' answers.
#include "analyses/regions/region_workload.h"
#include "base/check.h"
#include "fuzz/target.h"
#include "regions/geojson.h"
#include "regions/mask.h"
#include "regions/region_subset.h"
#include "regions/region_warnings.h"
#include "store/memory_store.h"
#include "support/drawn_map.h"

namespace patchcensus::fuzz {
namespace {

constexpr Rect window{2, 1, 30, 20};

void draw_masks(const RegionSet& set) {
  for (const PlacedPolygon& placed_polygon : set.placed_polygons()) {
    CHECK(window.contains(placed_polygon.box), "a placed polygon lies outside the window");
    const Mask mask(set, {&placed_polygon, 1}, placed_polygon.box);
    for (const RowSpan& span :
         mask.spans_of_rows(placed_polygon.box.row, placed_polygon.box.end_row())) {
      CHECK(placed_polygon.box.contains({span.col, span.row, span.end_col - span.col, 1}),
            "a mask reaches outside its rectangle");
    }
  }
}

RegionSet triangles() {
  std::vector<Region> regions;
  for (const double x : {0.0, 7.5, 14.0, 21.25}) {
    regions.push_back({fmt::format("{}", x), {{{{x, 0}, {x + 9, 4}, {x + 2, 19}, {x, 0}}}}});
  }
  return {std::move(regions), window};
}

void run_geojson(std::string_view input) {
  const auto json = JsonView::of_object(input);
  if (!json) return;
  CHECK(Json::accept(input), "text passed that is no JSON");
  const auto layer = regions_from_geojson(*json, default_region_field);
  if (!layer) return;
  (void)to_geojson(*layer, default_region_field);
  const auto set = RegionSet::place(layer->regions, {.shape = {40, 30}}, window);
  if (!set) return;
  CHECK(decode_region_set(encode(*set), window), "workers cannot read regions that were accepted");
  draw_masks(*set);
  (void)warnings_about(*set, {.shape = {40, 30}});
}

Seeds geojson_seeds() {
  return {
      to_geojson({.regions = triangles().regions()}, default_region_field, Geometries::wkb),
      R"({"type": "Feature", "properties": {"name": "a"}, "geometry": {"type": "Polygon",
              "coordinates": [[[1, 1], [25.5, 3], [9, 18.5], [1, 1]], [[8, 5], [9, 5], [9, 8], [8, 5]]]}})",
      R"({"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "EPSG:5070"}},
              "features": [{"type": "Feature", "properties": {"name": 7}, "geometry": {
              "type": "MultiPolygon", "coordinates": [[[[0, 0], [1e3, 0], [0, 9], [0, 0]]]]}}]})"};
}

void run_region_set(std::string_view input) {
  if (const auto set = decode_region_set(input, window)) draw_masks(*set);
}

Seeds region_set_seeds() {
  return {encode(triangles())};
}

void run_region_subset(std::string_view input) {
  const auto subset = decode_subset(input, window);
  if (!subset) return;
  draw_masks(*subset);
  CHECK(decode_subset(encode_subset(*subset, subset->placed_polygons(), {5, 5, 4, 4}), window),
        "a lead passed on a subset that its parts cannot read");
}

Seeds region_subset_seeds() {
  const RegionSet set = triangles();
  return {encode_subset(set, std::span(set.placed_polygons()).subspan(1, 2), {9, 3, 12, 9})};
}

const DrawnMap& drawn() {
  static const DrawnMap map = DrawnMap::draw({"112.11",  //
                                              "211221",  //
                                              "2.1121"});
  return map;
}

std::vector<Region> drawn_regions() {
  return {{"wide", {{{{0, 0}, {6, 0.5}, {5, 3}, {0, 3}, {0, 0}}}}},
          {"west", {{{{0, 0}, {2, 0}, {0.5, 2.5}, {0, 0}}}}},
          {"none", {}}};
}

const RegionSet& drawn_set() {
  static const RegionSet set(drawn_regions(), drawn().info().rect());
  return set;
}

constexpr Rect west_half{0, 0, 3, 3};
constexpr Rect east_half{3, 0, 3, 3};

RegionSummarizer summarizer_into(EntryWriter& entries) {
  return {drawn(), {.metrics = {"np"}}, drawn_set(), [&](uint32_t region, std::string entry) {
            return entries.add(region, std::move(entry));
          }};
}

RegionSummary summarize_half(RegionSummarizer& summarizer, const Rect& half) {
  return summarizer
      .summarize(half, summarizer.placed_polygons_near(half, drawn_set().placed_polygons()))
      .value();
}

MeasureSet no_measures() {
  static const Job job;
  return job.measure_set(drawn().info());
}

// What is accepted is merged with a true neighbour's answer.
void run_region_answer(std::string_view input) {
  auto answer = decode_region_answer(input, west_half, drawn_set(), no_measures());
  if (!answer) return;
  MemoryStore store;
  EntryWriter entries(store, "job/");
  RegionSummarizer summarizer = summarizer_into(entries);
  if (!entries.add(std::move(answer->entries))) return;
  (void)summarizer.join(std::move(answer->summary), summarize_half(summarizer, east_half));
  (void)entries.finish(0).value().has_each_once(drawn_set().size());
}

Seeds region_answer_seeds() {
  Seeds seeds;
  for (const size_t max_inline_bytes : {0, 1'000}) {
    MemoryStore store;
    EntryWriter entries(store, "job/");
    RegionSummarizer summarizer = summarizer_into(entries);
    seeds.push_back(encode(RegionAnswer{summarize_half(summarizer, west_half),
                                        {{"patches", {{1, 2, 3, "index"}}}},
                                        entries.finish(max_inline_bytes).value()},
                           no_measures()));
  }
  return seeds;
}

void run_result_text(std::string_view input) {
  (void)parse_result(input);
}

Seeds result_text_seeds() {
  return {to_text({{"run", 1}}, {"{}", "{}"})};
}

}  // namespace

std::vector<Decoder> region_targets() {
  return {{"geojson", run_geojson, geojson_seeds},
          {"region_set", run_region_set, region_set_seeds},
          {"region_subset", run_region_subset, region_subset_seeds},
          {"region_answer", run_region_answer, region_answer_seeds},
          {"result_text", run_result_text, result_text_seeds}};
}

}  // namespace patchcensus::fuzz
