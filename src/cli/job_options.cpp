#include "cli/job_options.h"

#include "base/text.h"
#include "metrics/catalogue.h"

namespace patchcensus {
namespace {

// What is not a number stays text, and job_from_json then says what it expected.
template <class Number>
Json number_or_text(std::string_view text) {
  const auto number = parse_number<Number>(text);
  return number ? Json(*number) : Json(text);
}

Json whole_numbers(std::string_view text) {
  Json list = Json::array();
  for (const auto piece : split(text, ',')) list.push_back(number_or_text<int64_t>(piece));
  return list;
}

Json weights(std::string_view text) {
  Json object = Json::object();
  for (const auto rule : split(text, ',')) {
    const auto sides = split(rule, '=');
    const Json weight = sides.size() == 2 ? number_or_text<double>(sides.back()) : Json();
    // A pair with two weights gets none, which job_from_json refuses.
    const auto entry = object.emplace(std::string(sides.front()), Json(weight)).first;
    if (*entry != weight) *entry = nullptr;
  }
  return object;
}

std::string metrics_help() {
  std::string help =
      "Names, or default, cores, medians or all. `patchcensus metrics` explains them:";
  size_t listed = 0;
  for (const Metric& metric : all_metrics()) help += (listed++ % 8 == 0 ? "\n" : " ") + metric.name;
  return help;
}

}  // namespace

void JobOptions::add_to(CLI::App& command) {
  const auto add = [&](const char* name, auto& target, const char* type, const std::string& help) {
    command.add_option(name, target, help)->type_name(type)->group("The job");
  };
  const auto flag = [&](const char* name, bool& target, const char* help) {
    command.add_flag(name, target, help)->group("The job");
  };
  add("--connectivity", connectivity_, "4|8", "Whether corners join cells (8, the default) or not");
  add("--reclass", reclass_, "RULES", "Regroup classes, once: 10=1,20=1,80=nodata");
  add("--window", window_, "COL,ROW,COLS,ROWS", "Treat this rectangle as the whole landscape");
  add("--metrics", metrics_, "LIST", metrics_help());
  flag("--medians", medians_, "Also report exact medians");
  flag("--count-boundary", count_boundary_, "Count no-data and the map's edge in te and ed");
  add("--contrast", contrast_, "WEIGHTS", "For cwed and teci: 10:20=0.3,...; other pairs weigh 1");
  add("--max-classes", max_classes_, "N", "The number of possible classes, for rpr");
  add("--edge-depth", edge_depth_, "CELLS",
      "Also report core areas, which lie this far inside patches");
  add("--tile", tile_, "N", "The side of a tile in cells; never changes the answer");
  add("--min-area", min_area_ha_, "HECTARES", "Leave smaller patches out of the patch table");
  add("--min-cells", min_cells_, "N", "The same, in cells");
  add("--patch-classes", patch_classes_, "LIST", "Keep only these classes in the patch table");
  flag("--geoparquet", geoparquet_, "Give each patch a point in the table's .parquet file");
  add("--label-with", label_with_, "id|area|cells", "What the labelled map's cells hold (id)");
}

Result<Job> JobOptions::job(bool with_labels) const {
  if (label_with_ && !with_labels) {
    return fail(Problem::bad_input,
                "--label-with is about a labelled map; ask for one with --labels FILE, or on a "
                "cluster with --keep-labels.");
  }
  Json json = {{"connectivity", connectivity_},
               {"count_boundary", count_boundary_},
               {"geoparquet", geoparquet_},
               {"min_area", min_area_ha_},
               {"min_cells", min_cells_}};
  if (window_) json["window"] = whole_numbers(*window_);
  if (metrics_ || medians_)
    json["metrics"] = split(CLI::detail::to_lower(metrics_.value_or("default")), ',');
  if (medians_) json["metrics"].push_back("medians");
  if (contrast_) json["contrast"] = weights(*contrast_);
  if (max_classes_) json["max_classes"] = *max_classes_;
  if (with_labels) json["labels"] = label_with_.value_or("id");
  if (edge_depth_) json["edge_depth"] = *edge_depth_;
  if (tile_) json["tile"] = *tile_;
  if (patch_classes_) json["patch_classes"] = whole_numbers(*patch_classes_);
  TRY_ASSIGN(Job job, job_from_json(json));
  if (reclass_) {
    TRY_ASSIGN(job.reclass, parse_reclass(*reclass_));
  }
  return job;
}

}  // namespace patchcensus
