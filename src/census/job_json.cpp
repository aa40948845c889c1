// A job as JSON. docs/reference/interface.md lists the fields.
#include <algorithm>

#include "base/json_number.h"
#include "base/text.h"
#include "census/job.h"
#include "census/region_job.h"
#include "label/cores.h"
#include "metrics/catalogue.h"

namespace patchcensus {
namespace {

bool is_list_of(const Json& value, const auto& fits) {
  return value.is_array() && std::all_of(value.begin(), value.end(), fits);
}

bool is_code(const Json& value) {
  return is_whole(value, min_code, max_code);
}

bool is_name(const Json& value) {
  return value.is_string() && !value.get_ref<const std::string&>().empty();
}

// Stores `value` if it `fits`, and says whether it did.
template <class As, class Target>
bool take_if(bool fits, const Json& value, Target& target) {
  if (fits) target = value.get<As>();
  return fits;
}

bool read_reclass(const Json& value, Job& job) {
  if (!value.is_object()) return false;
  for (const auto& [key, to] : value.items()) {
    const auto from = parse_code(key);
    if (!from || !(to.is_null() || is_code(to))) return false;
    if (!job.reclass.emplace(*from, to.is_null() ? no_data : to.get<Code>()).second) return false;
  }
  return true;
}

bool read_window(const Json& value, Job& job) {
  const auto fits = [](const Json& number) { return is_whole(number, 0, max_side_cells); };
  if (!is_list_of(value, fits) || value.size() != 4) return false;
  job.window = Rect{value[0], value[1], value[2], value[3]};
  return !job.window->empty();
}

bool read_contrast(const Json& value, Job& job) {
  if (!value.is_object()) return false;
  for (const auto& [key, weight] : value.items()) {
    const auto pair = parse_class_pair(key);
    if (!pair || !weight.is_number() || !(weight >= 0 && weight <= 1)) return false;
    if (job.metric_options.contrast.emplace(*pair, weight).first->second != weight) return false;
  }
  return true;
}

constexpr std::array<std::string_view, 3> label_names{"id", "area", "cells"};

bool read_labels(const Json& value, Job& job) {
  if (value == true) job.labels = LabelWith::id;
  for (size_t i = 0; i < label_names.size(); ++i) {
    if (value == label_names[i]) job.labels = static_cast<LabelWith>(i);
  }
  return job.labels || value == false;
}

struct Field {
  std::string_view key;
  std::string_view expected;
  bool (*read)(const Json& value, Job& job);
};

constexpr auto fields = std::to_array<Field>({
    {"connectivity", "4 or 8",
     [](const Json& v, Job& job) {
       return take_if<Connectivity>(is_whole(v, 4, 4) || is_whole(v, 8, 8), v, job.connectivity);
     }},
    {"reclass", R"(an object from codes to codes or null, such as {"10": 1, "80": null})",
     read_reclass},
    {"window", "COL,ROW,COLS,ROWS: four whole numbers, none negative and the last two at least 1",
     read_window},
    {"regions", "GeoJSON, or the name of a set of regions",
     [](const Json& v, Job& job) { return take_if<std::string>(is_name(v), v, job.region_set); }},
    {"region_field", "the name of the property that names each region",
     [](const Json& v, Job& job) { return take_if<std::string>(is_name(v), v, job.region_field); }},
    {"grid", "the side of a square, in cells or with a unit: 500, 300m or 5km",
     [](const Json& v, Job& job) { return (job.grid = grid_size_from(v)).has_value(); }},
    {"metrics", "a list of up to 256 names",
     [](const Json& v, Job& job) {
       const bool fits = v.size() <= 256 && is_list_of(v, std::mem_fn(&Json::is_string));
       return take_if<std::vector<std::string>>(fits, v, job.metrics);
     }},
    {"count_boundary", "true or false",
     [](const Json& v, Job& job) {
       return take_if<bool>(v.is_boolean(), v, job.metric_options.count_boundary);
     }},
    {"contrast",
     "weights from 0 to 1 for pairs of different classes, such as 10:20, and only one for each "
     "pair in either order",
     read_contrast},
    {"max_classes", "a whole number of at least 1",
     [](const Json& v, Job& job) {
       return take_if<int64_t>(is_whole(v, 1, INT32_MAX), v, job.metric_options.max_classes);
     }},
    {"edge_depth", "a whole number of cells from 1 to 100",
     [](const Json& v, Job& job) {
       return take_if<int64_t>(is_whole(v, 1, max_edge_depth), v, job.edge_depth);
     }},
    {"tile", "a whole number of at least 1",
     [](const Json& v, Job& job) {
       return take_if<int64_t>(is_whole(v, 1, INT64_MAX), v, job.tile);
     }},
    {"patches", "true or false",
     [](const Json& v, Job& job) { return take_if<bool>(v.is_boolean(), v, job.patches); }},
    {"geoparquet", "true or false",
     [](const Json& v, Job& job) { return take_if<bool>(v.is_boolean(), v, job.geoparquet); }},
    {"labels", R"("id", "area" or "cells")", read_labels},
    {"min_area", "a number of hectares, 0 or more",
     [](const Json& v, Job& job) {
       return take_if<double>(v.is_number() && v >= 0, v, job.filter.min_area_ha);
     }},
    {"min_cells", "a whole number, 0 or more",
     [](const Json& v, Job& job) {
       return take_if<uint64_t>(is_whole(v, 0, INT64_MAX), v, job.filter.min_cells);
     }},
    {"patch_classes", "a list of class codes",
     [](const Json& v, Job& job) {
       return take_if<std::set<Code>>(is_list_of(v, is_code), v, job.filter.classes);
     }},
});

}  // namespace

Result<Job> job_from_json(const Json& json) {
  if (!json.is_object()) return fail(Problem::bad_input, "A job must be a JSON object.");
  Job job;
  for (const auto& [key, value] : json.items()) {
    const auto* field = std::ranges::find(fields, key, &Field::key);
    if (field == fields.end()) {
      return fail(Problem::bad_input, "A job has no field '{}'; check its spelling.", key);
    }
    if (!value.is_null() && !field->read(value, job)) {
      return fail(Problem::bad_input, "The job's {} must be {}.", key, field->expected);
    }
  }
  TRY_ASSIGN(const auto named, select_metrics(job.metrics));
  if (job.edge_depth == 0 && std::ranges::any_of(named, &Metric::needs_cores)) job.edge_depth = 1;
  return job;
}

Json to_json(const Job& job) {
  Json json = {{"connectivity", job.connectivity}};
  for (const auto& [from, to] : job.reclass) {
    json["reclass"][std::to_string(from)] = to == no_data ? Json() : Json(to);
  }
  if (const auto& w = job.window) json["window"] = {w->col, w->row, w->cols, w->rows};
  if (!job.region_set.empty()) json["regions"] = job.region_set;
  if (!job.region_field.empty()) json["region_field"] = job.region_field;
  if (job.grid) json["grid"] = to_json(*job.grid);
  if (!job.metrics.empty()) json["metrics"] = job.metrics;
  if (job.metric_options.count_boundary) json["count_boundary"] = true;
  for (const auto& [pair, weight] : job.metric_options.contrast) {
    json["contrast"][fmt::format("{}:{}", pair.first, pair.second)] = weight;
  }
  if (job.metric_options.max_classes) json["max_classes"] = *job.metric_options.max_classes;
  if (job.edge_depth > 0) json["edge_depth"] = job.edge_depth;
  if (job.tile) json["tile"] = *job.tile;
  if (job.patches) json["patches"] = true;
  if (job.geoparquet) json["geoparquet"] = true;
  if (job.labels) json["labels"] = label_names[static_cast<size_t>(*job.labels)];
  if (job.filter.min_area_ha > 0) json["min_area"] = job.filter.min_area_ha;
  if (job.filter.min_cells > 0) json["min_cells"] = job.filter.min_cells;
  if (!job.filter.classes.empty()) json["patch_classes"] = job.filter.classes;
  return json;
}

std::optional<std::pair<Code, Code>> parse_class_pair(std::string_view text) {
  const auto sides = split(text, ':');
  const auto a = parse_code(sides.front());
  const auto b = parse_code(sides.back());
  if (sides.size() != 2 || !a || !b || a == b) return std::nullopt;
  return std::minmax(*a, *b);
}

}  // namespace patchcensus
