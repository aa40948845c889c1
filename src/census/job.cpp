#include "census/job.h"

#include <algorithm>

#include "census/edit_options.h"
#include "census/measured_map.h"
#include "census/region_job.h"
#include "metrics/catalogue.h"

namespace patchcensus {
namespace {

Result<> check_labels(const Job& job, const MapInfo& map) {
  if (job.labels == LabelWith::area && !map.cell.gives_metres()) {
    return fail(Problem::bad_input,
                "This map's patches have no area in hectares; use --label-with cells instead.");
  }
  constexpr uint64_t exact_in_a_double = uint64_t{1} << 53;
  if (job.labels == LabelWith::id && map.rect().cell_count() > exact_in_a_double) {
    return fail(Problem::bad_input,
                "This map has more cells than a raster can hold ids for; cut out a part of it.");
  }
  return {};
}

// Outlines and links take many times the space of the patch table, and mostly for tiny patches.
Result<> check_filtered(const Job& job, const MapInfo& map) {
  constexpr uint64_t most_unfiltered_cells = 1'000'000'000;
  const bool may_leave_out_most = !job.filter.keeps_all() || (job.has_regions() && !job.grid);
  if (may_leave_out_most || job.frame(map).bounds.cell_count() <= most_unfiltered_cells) return {};
  return fail(Problem::bad_input,
              "The {} of every patch in over a billion cells would cost too much; choose some "
              "with --min-area, --min-cells or --patch-classes, or choose a window.",
              job.measures.needs.outlines ? "outline" : "links");
}

Result<> check_unit(std::string_view flag, int64_t cells, double metres, const MapInfo& map) {
  if (cells > 0 && map.cell.varies_by_row()) {
    return fail(Problem::bad_input,
                "The cells of {} differ in size; give {} in metres, such as 500m{}.",
                map.is_cylindrical ? "this map on the ground" : "a longitude/latitude map", flag,
                map.is_cylindrical ? ", or give --map-units" : "");
  }
  if (metres == 0 || map.cell.gives_metres()) return {};
  return fail(Problem::bad_input, "This map's cells cannot be measured; give {} in cells.", flag);
}

Result<> check_gap(const Job& job, const MapInfo& map) {
  if (job.crosses_borders()) {
    return fail(Problem::bad_input,
                "mesh_cbc follows patches across borders, but not across gaps; leave out mesh_cbc "
                "or --gap.");
  }
  return check_unit("--gap", job.metric_options.gap_cells, job.metric_options.gap_m, map);
}

// The time for each cell grows with the square of the radius, and each rim's halo with the radius.
Result<> check_radius(const Job& job, const MapInfo& map) {
  const MetricOptions& options = job.metric_options;
  TRY(check_unit("--radius", options.radius_cells, options.radius_m, map));
  const MeasureSet measures = job.measure_set(map);
  const MeasureContext& context = measures.context();
  const Rect& bounds = context.frame.bounds;
  const double most_cells = std::floor(
      std::clamp(std::sqrt(1e13 / static_cast<double>(bounds.cell_count())), 100.0, 300.0));
  const int64_t row = bounds.row + bounds.rows / 2;
  const Ruler::Rows down =
      context.ruler.between(static_cast<double>(row), static_cast<double>(row + 1));
  // A cell that is a whole turn wide is no distance from the next.
  const double across =
      context.ruler.squared(row, row, std::min(1.0, context.ruler.turn_cols() / 2));
  const double side_m = context.ruler.metres(std::min(down.across, across));
  const double most_m = most_cells * side_m;
  if (options.radius_in_metres(context.sizes.cell()) <= most_m * (1 + 1e-9)) return {};
  return fail(
      Problem::bad_input,
      "That radius would cost too much; on this landscape, --radius may be at most {}.",
      options.radius_m > 0 && most_m >= 1
          ? fmt::format("{:.0f}m", std::floor(most_m * (1 + 1e-9)))
          : fmt::format("{:.0f}", std::floor(most_m * (1 + 1e-9) / context.sizes.cell().width_m)));
}

}  // namespace

bool Job::has_ids() const {
  const auto columns = request.find("patch_metrics");
  if (columns != request.end() && std::count(columns->begin(), columns->end(), "id") > 0)
    return true;
  return labels || measures.needs.outlines || request.contains("radius") ||
         measures.names_nearest() || names_groups;
}

Job Job::for_scouting() const {
  Job job = *this;
  job.measures = measures.for_scouting();
  job.measures.needs.groups = names_groups;
  job.metrics.clear();
  job.patches = false;
  job.edge_depth = 0;
  return job;
}

Job Job::for_medians_of(std::span<const size_t> variables) const {
  Job job = bare(*this);
  job.patches = false;
  job.tile = tile;
  for (const size_t variable : variables) {
    if (variable == first_measure_variable + group_measure()) {
      job.measures.needs |= {.cells = true, .groups = true};
    } else if (variable >= first_measure_variable) {
      auto& item = job.measures.include(variable - first_measure_variable, connectivity);
      item.summarized = item.for_median = true;
    } else if (variable >= patch_metric_count) {
      job.edge_depth = edge_depth;
    }
  }
  return job;
}

std::vector<size_t> Job::median_variables() const {
  std::vector<size_t> numbers;
  // Each region asks this, and searching the catalogue took a twelfth of a job with a fine grid.
  if (std::ranges::none_of(metrics, may_name_a_median)) return numbers;
  for (const Metric* metric :
       select_metrics(metrics, edge_depth > 0).value_or(std::vector<const Metric*>())) {
    if (!metric->median_of) continue;
    const bool follows_fragstats = metric_options.convention == Convention::fragstats;
    size_t number = metric->median_of == variable_of(disjunct_size)
                        ? variable_of(in_convention(disjunct_size, follows_fragstats))
                        : *metric->median_of;
    if (number == area && measures.needs.groups) number = first_measure_variable + group_measure();
    if (metric->measure && !measures.has(*metric->measure)) continue;
    if (std::ranges::find(numbers, number) == numbers.end()) numbers.push_back(number);
  }
  return numbers;
}

Result<> check_window(const Job& job, const MapInfo& map) {
  if (job.window && !map.rect().contains(*job.window)) {
    return fail(Problem::bad_input,
                "The window {} reaches outside the map; keep it within {} columns and {} rows.",
                to_string(*job.window), map.shape.cols, map.shape.rows);
  }
  return {};
}

Result<> check_job(const Job& job, const MapInfo& map) {
  TRY(check_window(job, map));
  TRY(check_nothing_spoiled(job, map));
  TRY(check_areas_asked_for(job, map));
  if (job.filter.min_area_ha > 0 && !map.cell.gives_metres()) {
    return fail(Problem::bad_input,
                "This map's cells cannot be measured, so its patches have no area in hectares; use "
                "--min-cells instead of --min-area.");
  }
  if (job.measures.needs.groups) TRY(check_gap(job, map));
  if (job.measures.needs.neighbours) TRY(check_radius(job, map));
  if (job.measures.needs.links || job.measures.needs.outlines) TRY(check_filtered(job, map));
  TRY(check_region_options(job, map));
  return job.labels ? check_labels(job, map) : Result<>();
}

}  // namespace patchcensus
