#include "analyses/tables/table_plan.h"

#include "analyses/analysis.h"
#include "analyses/regions/region_attachments.h"
#include "analyses/tables/large_regions.h"

namespace patchcensus::tables {
namespace {

// Each takes about 100 bytes of the head, which every reader reads.
constexpr size_t most_stored_regions = 4096;

// A landscape's own table is put together from at most so many squares.
constexpr size_t most_squares_under_a_landscape = 25;

Result<> add_regions(const IndexInputs& inputs, const BuildSettings& settings, TablePlan& plan) {
  std::set<std::string> outlines;
  for (const Json& key : inputs.request.value("region_sets", Json::array())) {
    TRY_ASSIGN(RegionSet fetched, fetch_region_set(*inputs.store, key.get<std::string>(),
                                                   inputs.maps.front()->info().rect()));
    const auto set = std::make_shared<const RegionSet>(std::move(fetched));
    for (const auto polygons : regions_with_polygons(*set)) {
      if (!settings.takes_any_size && !is_large_region(polygons, plan.head.groupings)) continue;
      std::string outline = outline_of(*set, polygons);
      if (outlines.size() == most_stored_regions || !outlines.insert(outline).second) continue;
      plan.head.landscapes.push_back({set->box_of(polygons.front().region), std::move(outline)});
      plan.regions.push_back({set, polygons});
    }
  }
  return {};
}

}  // namespace

// A legend that makes no sense on this map answers no job either.
std::vector<Grouping> groupings_for(const MapInfo& map, std::span<const Code> classes,
                                    const Json& declared, uint64_t cells) {
  if (cells < least_cells_with_tables) return {};
  std::vector<std::vector<Code>> legends;
  for (const Json& each : declared) {
    auto job = read_job(each);
    if (!job || !fit_job(*job, {&map, 1})) continue;
    legends.push_back(codes_of(job->reclass, classes));
  }
  return choose_groupings(classes, legends, cells);
}

std::vector<Grouping> groupings_for(const MapInfo& map, std::span<const Code> classes,
                                    std::span<const std::string> declared) {
  Json legends = Json::array();
  for (const std::string& each : declared) legends.push_back(Json::parse(each, nullptr, false));
  return groupings_for(map, classes, legends, map.rect().cell_count());
}

int TablePlan::levels_under(const Rect& box) const {
  const auto squares_at = [&](int level) {
    const int64_t side = head.side_of(level);
    return static_cast<size_t>((divide_up(box.end_col(), side) - box.col / side) *
                               (divide_up(box.end_row(), side) - box.row / side));
  };
  if (squares_at(0) == 1) return 0;
  int levels = 1;
  while (squares_at(levels - 1) > most_squares_under_a_landscape) ++levels;
  return levels;
}

bool TablePlan::has_square(size_t landscape, const Rect& rect, const PackedMap& map) const {
  if (landscape == 0) return !map.uniform_code(rect);
  return std::ranges::any_of(regions[landscape].polygons, [&](const PlacedPolygon& each) {
    return !intersect(each.box, rect).empty();
  });
}

Result<TablePlan> plan_tables(const IndexInputs& inputs, const BuildSettings& settings) {
  const PackedMap& map = *inputs.maps.front();
  const Rect whole = map.info().rect();
  TablePlan plan{.head = {key_of(map), settings.square_side}, .regions = {{}}};
  Head& head = plan.head;
  head.landscapes = {{whole}};
  head.pack_side = std::min(settings.pack_side, settings.square_side);
  const uint64_t cells = settings.takes_any_size ? UINT64_MAX : whole.cell_count();
  head.groupings = groupings_for(map.info(), map.manifest().classes,
                                 inputs.request.value("legends", Json::array()), cells);
  if (head.groupings.empty()) return plan;
  head.levels = plan.levels_under(whole);
  TRY(add_regions(inputs, settings, plan));
  plan.squares.resize(head.levels);
  for (size_t landscape = 0; landscape < head.landscapes.size(); ++landscape) {
    const auto add = [&](const Rect& rect, std::vector<Unit>& units) {
      for (size_t grouping = 0; grouping < head.groupings.size(); ++grouping)
        units.push_back({landscape, grouping, rect});
    };
    const Rect& box = head.landscapes[landscape].box;
    add(box, plan.landscapes);
    for (int level = 0; level < plan.levels_under(box); ++level) {
      for (const Rect& square : tiles_of(box, {head.side_of(level), head.side_of(level)})) {
        if (plan.has_square(landscape, square, map)) add(square, plan.squares[level]);
      }
    }
  }
  return plan;
}

}  // namespace patchcensus::tables
