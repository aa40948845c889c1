// The change between two maps on one grid. Its stages are a census of each map, the patches' fates
// if they are wanted, and the transition matrix, whose pass also writes the result.
#include "analyses/change/by_region.h"
#include "analyses/change/fate_pass.h"
#include "analyses/change/plain.h"
#include "analyses/change/report.h"
#include "analyses/tile_pass.h"

namespace patchcensus {
namespace {

// Tells what became of each patch. Off because the summary needs no such table; turn it on to
// follow single patches. It is an output, and no gain was measured. See journal/change.md.
const Option fates{.name = fates_output,
                   .type = flag(),
                   .help =
                       "A table of the patches of both maps, with each one's fate: lost, new, "
                       "split, merged or continued.",
                   .output = OutputKind::table};

// The first letter of what a pass carries. The very first pass carries nothing.
constexpr std::string_view census_before = "b";
constexpr std::string_view census_after = "a";
constexpr std::string_view census_after_for_fates = "A";
constexpr std::string_view finding_fates = "f";
constexpr std::string_view counting_transitions = "t";

// It decodes both maps' cells, where a census reads one index.
constexpr Cost cost_of_transitions{.per_cell = 20};
constexpr Cost cost_of_fates{.per_cell = 200};

std::vector<Option> options() {
  std::vector<Option> all;
  for (const char* name :
       {"connectivity", "reclass",   "group",      "legend",         "burn",
        "edits",        "mask",      "mmu",        "mmu_fill",       "window",
        "bbox",         "metrics",   "medians",    "count_boundary", "contrast",
        "radius",       "gap",       "similarity", "max_classes",    "edge_depth",
        "convention",   "map_units", "tile",       "regions",        "region_field",
        "region",       "invalid",   "radii",      "grid",           "grid_origin",
        "no_reuse"}) {
    all.push_back(census_option(name));
  }
  all.push_back(fates);
  return all;
}

Result<Cost> check(const Job& job, std::span<const MapInfo> maps) {
  if (job.has_regions()) return check_change_by_region(job).map([] { return cost_of_transitions; });
  TRY_ASSIGN(const Cost census, all_analyses().front().check(job, maps.first(1)));
  return Cost{2 * census.per_cell + cost_of_transitions.per_cell +
              (job.has(fates) ? cost_of_fates.per_cell : 0)};
}

class TransitionPass final : public TilePass<Transitions> {
 public:
  explicit TransitionPass(Inputs inputs) : TilePass(std::move(inputs), cost_of_transitions) {
    inputs_.outputs.clear();
  }

  [[nodiscard]] const char* activity() const override { return "Comparing"; }

 private:
  Result<> visit(const Rect& tile, Transitions& transitions, Outputs& /*outputs*/,
                 const TileProgress& /*progress*/) const override {
    return count_transitions(inputs_, tile, transitions);
  }

  [[nodiscard]] Result<Json> report(const Transitions& transitions) const override {
    ByDate<Json> censuses;
    for (const Date date : both_dates) {
      TRY_ASSIGN(censuses[date], stored_census(date, inputs_));
    }
    return report_change(inputs_, censuses, transitions);
  }
};

Result<PassPointer> open_pass(Inputs inputs, std::string_view carried) {
  if (inputs.regions) return change_by_region(std::move(inputs), cost_of_transitions);
  const std::string_view stage = carried.empty() ? census_before : carried.substr(0, 1);
  if (stage == counting_transitions) return std::make_shared<TransitionPass>(std::move(inputs));
  if (stage == finding_fates)
    return fate_pass(std::move(inputs), std::string(counting_transitions));
  const Date date = stage == census_before ? before : after;
  const auto next = inputs.job.has(fates) ? std::array{census_after_for_fates, finding_fates}
                                          : std::array{census_after, counting_transitions};
  return census_pass_of(inputs, {date, std::string(stage), std::string(next[date])},
                        carried.substr(carried.empty() ? 0 : 1));
}

std::vector<size_t> maps_of_pass(std::string_view carried) {
  if (carried.empty() || carried.starts_with(census_before)) return {before};
  if (carried.starts_with(census_after)) return {after};
  return {before, after};
}

}  // namespace

Analysis change_analysis() {
  return {.name = "change",
          .summary = "Compares two maps on one grid: their transitions, metrics and patches",
          .maps = {date_names.begin(), date_names.end()},
          .options = options(),
          .check = check,
          .outputs = [](const Inputs&) { return OutputForms{{fates_output, fate_schema()}}; },
          .open_pass = open_pass,
          .maps_of_pass = maps_of_pass,
          .has_one_pass = &Job::has_regions,
          .verify = compare_plainly};
}

}  // namespace patchcensus
