#include "analyses/change/by_region.h"

#include "analyses/change/fates.h"
#include "analyses/change/report.h"
#include "analyses/regions/sums_by_region.h"
#include "census/absent_classes.h"
#include "census/class_styles.h"
#include "census/report.h"

namespace patchcensus {
namespace {

Rect around(std::span<const Rect> boxes) {
  Rect all;
  for (const Rect& box : boxes) {
    if (box.empty()) continue;
    if (all.empty()) all = box;
    const int64_t col = std::min(all.col, box.col);
    const int64_t row = std::min(all.row, box.row);
    all = {col, row, std::max(all.end_col(), box.end_col()) - col,
           std::max(all.end_row(), box.end_row()) - row};
  }
  return all;
}

class ChangeByRegion final : public SumsByRegion<Transitions, Transitions> {
 public:
  using SumsByRegion::SumsByRegion;

 private:
  Result<> visit(const Tile& tile, Transitions& all, Outputs& /*outputs*/) const override {
    thread_local ByDate<Cells> maps;
    if (const Rect rect = around(tile.boxes); !rect.empty()) {
      TRY(inputs_.map->read(rect, maps[before]));
      TRY(inputs_.further_maps.front()->read(rect, maps[after]));
    }
    return tile.for_each_region([&](std::span<const RowSpan> cells, Transitions& of_region) {
      Transitions here;
      count_transitions(inputs_, maps, cells, here);
      of_region.add(here);
      all.add(here);
    });
  }

  [[nodiscard]] std::string entry(const std::string& region,
                                  const Transitions& sums) const override {
    return entry_of(region, sums, inputs_.map->info());
  }

  Result<Json> report(const Transitions& all) const override {
    return change_without_regions(inputs_, all);
  }
};

Json legend_of(const Inputs& inputs, const Transitions& all) {
  Legend styles = styles_of(inputs.job, inputs.map->info());
  styles.merge(styles_of(inputs.job, inputs.further_maps.front()->info()));
  std::set<Code> codes;
  for (const auto& [pair, amount] : all.amounts) codes.insert({pair.first, pair.second});
  codes.erase(no_data);
  const auto or_null = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
  Json legend = Json::array();
  for (const Code code : codes) {
    legend.push_back({{"class", code},
                      {"name", or_null(styles[code].name)},
                      {"colour", or_null(styles[code].colour)}});
  }
  return legend;
}

}  // namespace

Result<> check_change_by_region(const Job& job) {
  for (const char* name :
       {"metrics", "medians", "count_boundary", "contrast", "radius", "gap", "similarity",
        "max_classes", "edge_depth", "convention", "tile", fates_output}) {
    if (!job.request.contains(name)) continue;
    return fail(Problem::bad_input,
                "A change by region gives only transitions, so leave out {}; for each region's "
                "metrics in both years, take a census of both maps.",
                flag_named(name));
  }
  return {};
}

PassPointer change_by_region(Inputs inputs, Cost cost) {
  return std::make_shared<ChangeByRegion>(std::move(inputs), cost);
}

std::string entry_of(const std::string& region, const Transitions& transitions,
                     const MapInfo& map) {
  return on_one_line({{"region", region}, {"transitions", rows_of(transitions, map)}});
}

Result<Json> change_without_regions(const Inputs& inputs, const Transitions& all) {
  const MapInfo& map = inputs.map->info();
  Json result = {{"legend", legend_of(inputs, all)}};
  TRY_ASSIGN(const auto absent, inputs.absent_classes());
  add_warnings(warnings_about_classes(inputs.job, map, absent, nullptr), result);
  for (const std::string& each : inputs.further_maps.front()->info().warnings) {
    if (std::ranges::count(map.warnings, each) > 0) continue;
    add_warnings({fmt::format("The map {}: {}", date_names[after], each)}, result);
  }
  add_warnings_and_run_of_regions(inputs, result);
  return result;
}

}  // namespace patchcensus
