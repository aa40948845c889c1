// What each of many polygons would do to the census, if it alone were given a class.
//
// The candidates travel as a job's regions do. One pass keeps the landscape's merge tree, and each
// candidate then labels its own tiles and merges their path to the root (journal/patch-tree.md).
#include "analyses/rank/candidates.h"
#include "analyses/regions/region_workload.h"
#include "analyses/whole/tree_questions.h"
#include "census/edit_options.h"
#include "census/run_reference.h"
#include "edits/edited_source.h"
#include "regions/mask.h"

namespace patchcensus {
namespace {

constexpr const char* tree_name = "unchanged";

const Option to_class{.name = "to_class",
                      .type = whole_number(min_code, max_code),
                      .help = "The class that a candidate's cells get, before any reclass.",
                      .is_required = true};

std::vector<Option> options() {
  std::vector<Option> all{to_class, census_option("regions")};
  all.back().help = "The candidates, which are polygons. They may be given as candidates too.";
  for (const char* name :
       {"region_field", "region",     "invalid",    "connectivity",   "reclass",  "group",
        "legend",       "burn",       "edits",      "mask",           "barriers", "barrier_width",
        "window",       "bbox",       "metrics",    "count_boundary", "contrast", "gap",
        "max_classes",  "edge_depth", "convention", "map_units",      "tile",     "no_reuse"}) {
    all.push_back(census_option(name));
  }
  return all;
}

Result<Cost> check(const Job& job, std::span<const MapInfo> maps) {
  const Analysis& census = all_analyses().front();
  if (!job.has_regions()) {
    return fail(Problem::bad_input, "A rank job needs polygons; name them with --candidates.");
  }
  if (job.names_mesh_cbc || job.measures.needs.whole_patches || !job.median_variables().empty()) {
    return fail(Problem::bad_input,
                "A rank job has no medians, mesh_cbc or metrics that take two passes, such as enn; "
                "leave them out, or try the best candidates with --edits.");
  }
  TRY_ASSIGN(const Cost cost, census.check(job, maps));
  return Cost{3 * cost.per_cell};
}

std::string entry_of(const RegionReporter& reporter, const Inputs& inputs, size_t candidate,
                     const Totals& totals) {
  const std::string& name = inputs.regions->name_of(candidate);
  return reporter.entry(name, totals, inputs.frame().bounds.cell_count())
      .insert(1, fmt::format(R"("candidate":{},)", on_one_line(name)));
}

Result<Json> document_of(const Inputs& inputs, const Totals& unchanged) {
  const RegionReporter reporter(inputs.job, inputs.map->info(), inputs.regions->size());
  Json baseline = Json::parse(reporter.entry("", unchanged, inputs.frame().bounds.cell_count()));
  baseline.erase("region");
  Json document{{"baseline", baseline}};
  TRY_ASSIGN(const Json rest, document_without_regions(inputs));
  document.update(rest);
  const Code ranked = reclassed(inputs.job.asked_reclass(), inputs.job.get<Code>(to_class));
  if (is_class(ranked)) document["run"]["ranked_class"] = ranked;
  return document;
}

Result<PassPointer> open_pass(const Inputs& given, std::string_view carried) {
  TRY(check_candidates(given.job, *given.regions));
  if (carried.empty()) return patch_tree_pass(given, tree_name);
  const auto inputs = std::make_shared<const Inputs>(given);
  TreeQuestions asked{.inputs = given, .tree = tree_name, .are_regions = true};
  for (size_t i = 0; i < given.regions->size(); ++i)
    asked.places.push_back(given.regions->box_of(i));
  const auto reporter =
      std::make_shared<RegionReporter>(given.job, given.map->info(), given.regions->size());
  asked.answer = [inputs, reporter](PatchFinder& finder, uint32_t i) -> Result<std::string> {
    const RegionSet& set = *inputs->regions;
    const auto start_of = [&](uint32_t region) {
      return std::ranges::lower_bound(set.placed_polygons(), region, {}, &PlacedPolygon::region);
    };
    const Mask cells(set, {start_of(i), start_of(i + 1)}, set.box_of(i));
    TRY_ASSIGN(const auto changed,
               inputs->edited_further({inputs->job.get<Code>(to_class), &cells}));
    TRY_ASSIGN(const Totals totals, finder.tree().totals_of(*changed, set.box_of(i)));
    return entry_of(*reporter, *inputs, i, totals);
  };
  asked.finish = [inputs](RegionEntries entries) -> Result<Outcome> {
    TRY_ASSIGN(const Totals unchanged, PatchTree(*inputs, tree_name).totals_of(*inputs->map, {}));
    TRY_ASSIGN(Json document, document_of(*inputs, unchanged));
    return Outcome{.document = std::move(document), .entries = std::move(entries)};
  };
  return questions_pass(std::move(asked));
}

Result<ResultDocument> verify(const Inputs& inputs, const PassListener& /*on_pass*/) {
  const RegionReporter reporter(inputs.job, inputs.map->info(), inputs.regions->size());
  ResultDocument result;
  for (const Region& candidate : inputs.polygons) {
    TRY_ASSIGN(const auto changed,
               inputs.edited_further({inputs.job.get<Code>(to_class), nullptr, &candidate}));
    TRY_ASSIGN(const Totals totals, run_reference(*changed, inputs.job, {}));
    result.regions.push_back(entry_of(reporter, inputs, result.regions.size(), totals));
  }
  TRY_ASSIGN(const Totals unchanged, run_reference(*inputs.map, inputs.job, {}));
  TRY_ASSIGN(result.json, document_of(inputs, unchanged));
  return result;
}

}  // namespace

Analysis rank_analysis() {
  return {.name = "rank",
          .summary = "Finds what each of many candidate polygons would do to the metrics",
          .options = options(),
          .check = check,
          .open_pass = open_pass,
          .verify = verify};
}

}  // namespace patchcensus
