#include "analyses/tables/look_up.h"

#include "analyses/census/census_workload.h"
#include "analyses/tables/large_regions.h"
#include "analyses/tables/stored_sizes.h"
#include "analyses/tables/table_plan.h"
#include "base/shortcuts.h"
#include "census/measured_map.h"
#include "census/reuse.h"
#include "tables/reader.h"

namespace patchcensus::tables {
namespace {

// Any other option takes the slower route, until somebody lists it here. The first line chooses
// cells and classes. The second only shapes the report, or is checked through the job's members.
constexpr auto options_that_tables_know = std::to_array<std::string_view>(
    {"kind", "connectivity", "reclass", "group", "legend", "window", "bbox", "regions",
     "region",                                 //
     "region_field", "region_set", "invalid",  //
     "metrics", "count_boundary", "contrast", "max_classes", "convention", "map_units"});

std::optional<StoredTables> tables_for(const Inputs& inputs) {
  const PackedMap& map = *inputs.map->imported();
  if (!measure_alike(inputs.job.size_metrics(inputs.map->info()), metrics_of_tables(map.info())))
    return std::nullopt;
  return StoredTables::open(*inputs.store_of_derived, inputs.derived, map, inputs.job.reclass,
                            inputs.job.connectivity);
}

bool may_look_up(const Inputs& inputs) {
  return !inputs.derived.empty() && (inputs.is_root || inputs.is_local) &&
         inputs.map->index() != nullptr && !inputs.sinks.patches && suits_tables(inputs.job);
}

class IdlePass final : public LocalWorkload {
 public:
  IdlePass(const Rect& bounds, std::function<Result<Outcome>()> conclude)
      : bounds_(bounds), conclude_(std::move(conclude)) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& /*plan*/) const override {
    return idle_work_area(bounds_);
  }
  [[nodiscard]] LocalCuts local_cuts(int /*threads*/) const override { return {bounds_}; }
  Result<Product> run_leaf(const Rect& /*rect*/, LeafWatch& /*watch*/) const override {
    return Product();
  }
  Result<Product> combine(const std::vector<Part>& /*parts*/,
                          const std::vector<std::string>& /*answers*/) const override {
    return Product();
  }
  Result<Outcome> conclude(const std::string& /*answer*/) const override { return conclude_(); }
  Result<Outcome> run_locally(int /*threads*/, LeafWatch& /*watch*/) const override {
    return conclude_();
  }

 private:
  Rect bounds_;
  std::function<Result<Outcome>()> conclude_;
};

// Requires: `set` holds all of its regions.
RegionSet without_polygons_of(const RegionSet& set, std::span<const Unsettled> answered) {
  const auto stays = [&](uint32_t region) {
    return !std::ranges::binary_search(answered, region, {}, &Unsettled::region);
  };
  RegionSet::Contents rest{set.size(), set.bounds()};
  for (uint32_t region = 0; region < set.size(); ++region) {
    rest.numbers.push_back(region);
    rest.regions.push_back(stays(region) ? set.regions()[region] : Region{set.name_of(region)});
    rest.boxes.push_back(set.box_of(region));
  }
  std::ranges::copy_if(set.placed_polygons(), std::back_inserter(rest.placed_polygons), stays,
                       &PlacedPolygon::region);
  return RegionSet(std::move(rest));
}

}  // namespace

bool has_only_known_options(const Job& job, std::initializer_list<std::string_view> more) {
  const auto is_known = [&](const auto& option) {
    return std::ranges::count(options_that_tables_know, option.key()) +
               std::ranges::count(more, option.key()) >
           0;
  };
  const auto options = job.request.items();
  return analysis_of(job).name == census_kind &&
         std::all_of(options.begin(), options.end(), is_known);
}

bool has_own_cells(const Inputs& inputs, const Rect& rect) {
  const MapIndex* const index = inputs.map->index();
  const Origin origin = index != nullptr ? index->origin_of(rect) : Origin();
  return origin.map != nullptr && origin.map == inputs.map->imported() && !origin.is_cut;
}

bool suits_tables(const Job& job) {
  return has_only_known_options(job) && job.uses_index() && job.measures.items.empty() &&
         !job.measures.has_two_passes() && !job.has_tables() && job.median_variables().empty() &&
         !job.crosses_borders() && job.reclass_on_reading.empty() &&
         job.metric_options.convention == Convention::fragstats;
}

Expected expected_of_tables(const Job& job, const MapInfo& map, std::span<const Code> classes,
                            std::span<const std::string> declared, const RegionSet* regions) {
  if (job.frame(map).bounds != map.rect() ||
      !measure_alike(job.size_metrics(as_measured_by(job, map)), metrics_of_tables(map)))
    return {};
  const auto groupings = groupings_for(map, classes, declared);
  if (!choose_entries(groupings, codes_of(job.reclass, classes), job.connectivity, {})) return {};
  if (regions == nullptr) return {1, 1};
  Expected expected;
  double cells = 0;
  for (const auto polygons : regions_with_polygons(*regions)) {
    if (!is_large_region(polygons, groupings)) continue;
    ++expected.landscapes;
    for (const PlacedPolygon& each : polygons) cells += static_cast<double>(each.box.cell_count());
  }
  expected.share = cells > 0 ? cells / regions->covered_cells() : 0;
  return expected;
}

PassPointer look_up_whole_map(const Inputs& inputs) {
  const Rect whole = inputs.map->info().rect();
  if (inputs.frame().bounds != whole || !may_look_up(inputs) || !has_own_cells(inputs, whole))
    return nullptr;
  const auto stored = tables_for(inputs);
  auto found = stored ? std::move(stored->totals_of({{0}}).front()) : std::nullopt;
  if (!found) return nullptr;
  note_taken(Shortcut::table_of_whole_map);
  count_reused_cells(whole.cell_count());
  return idle_pass(whole, [inputs, totals = std::move(found->totals)]() -> Result<Outcome> {
    Outcome outcome;
    TRY_ASSIGN(outcome.document, document_of_census(inputs, inputs.job, totals));
    return outcome;
  });
}

AnsweredRegions look_up_regions(const Inputs& inputs) {
  if (inputs.is_local && has_stored_sizes(inputs)) return {.has_whole_sizes = true};
  if (!may_look_up(inputs)) return {};
  const RegionSet& set = *inputs.regions;
  auto candidates = regions_with_polygons(set);
  std::erase_if(candidates, [](const auto& polygons) { return !is_large_region(polygons); });
  const auto stored = candidates.empty() ? std::nullopt : tables_for(inputs);
  if (!stored) return {};
  const std::vector<TabledLandscape>& all = stored->head().landscapes;
  std::vector<uint32_t> regions;
  std::vector<size_t> landscapes;
  for (const auto polygons : candidates) {
    const Rect& box = set.box_of(polygons.front().region);
    if (std::ranges::count(all, box, &TabledLandscape::box) == 0 || !has_own_cells(inputs, box))
      continue;
    const auto same = std::ranges::find(all, outline_of(set, polygons), &TabledLandscape::outline);
    if (same == all.end()) continue;
    regions.push_back(polygons.front().region);
    landscapes.push_back(same - all.begin());
  }
  std::vector<Unsettled> answered;
  for (size_t i = 0; auto& found : stored->totals_of(landscapes)) {
    const uint32_t region = regions[i++];
    if (!found) continue;
    answered.push_back({region, set.box_of(region), std::move(found->totals), found->cells_inside});
    note_taken(Shortcut::table_of_region);
    count_reused_cells(found->cells_inside);
  }
  if (answered.empty()) return {};
  auto rest = std::make_shared<const RegionSet>(without_polygons_of(set, answered));
  return {std::move(answered), std::move(rest)};
}

PassPointer idle_pass(const Rect& bounds, std::function<Result<Outcome>()> conclude) {
  return std::make_shared<IdlePass>(bounds, std::move(conclude));
}

WorkArea idle_work_area(const Rect& bounds) {
  return {.map = bounds,
          .bounds = bounds,
          .grain = {bounds.cols, bounds.rows},
          .cost_of = [](const Rect&) { return 1.0; },
          .has_work_in = [](const Rect&) { return false; }};
}

}  // namespace patchcensus::tables
