// What an analyst asks for. The command line, the HTTP API and the workers all use this one form.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "census/option_types.h"
#include "grid/patch_filter.h"
#include "grid/reclass.h"
#include "label/label_tile.h"
#include "measuring/measure_set.h"
#include "metrics/landscape.h"
#include "regions/discs.h"
#include "table/patch_columns.h"

namespace patchcensus {

// What each cell of a labelled map says of its patch.
enum class LabelWith { id, area, cells, measure };

// The members before `request` are the options of a census, which any analysis may borrow.
struct Job {
  Connectivity connectivity = Connectivity::eight;
  Reclass reclass;
  std::optional<Rect> window;
  std::vector<std::string> metrics;  // As select_metrics takes them.
  MetricOptions metric_options;
  std::optional<int64_t> tile;  // The most cells along a tile's side. It never changes the answer.
  bool patches = false;         // Whether to keep the patch table.
  bool geoparquet = false;      // Whether its Parquet file has a point for each patch.
  PatchFilter filter;
  std::optional<LabelWith> labels;  // If set, the job also makes a labelled map.
  size_t painted_measure = 0;       // With LabelWith::measure, its place in all_measures().
  int64_t edge_depth = 0;           // In cells. Zero if core areas are not wanted.
  double edge_depth_m = 0;          // If set, `edge_depth` is only the most cells that it spans.
  bool map_units = false;
  MeasureChoice measures;  // For the table and for `metrics`. See choose_measures.
  bool names_mesh_cbc = false;
  bool names_groups = false;  // If so, its scouts find those too, for whichever pass follows.

  // Each region is a landscape of its own. Polygons are too large to travel with the job.
  std::string region_field;   // Empty without polygons.
  std::string region_set;     // The name under which a cluster keeps them, if it does.
  std::vector<Radius> radii;  // If there are any, the regions are discs round points.
  std::optional<Distance> grid;
  std::optional<Rect> extent;  // Set only while one region is surveyed: the box around it.

  std::vector<std::string> group_names;  // Of the classes 1, 2 and so on that the reclass makes.
  Legend legend;                         // Of the map's own classes.
  Reclass reclass_on_reading;  // `reclass` moves here if the map's reader applies it instead.
  std::vector<std::string> warnings;  // From fit_to_map.

  Json request = Json::object();  // What all this was read from, as check_request gives it.

  // For an option that has no member here.
  [[nodiscard]] bool has(const Option& option) const { return request.contains(option.name); }
  // Requires: the job has it, as it always does if the option has a default or is required.
  template <class T = Json>
  [[nodiscard]] T get(const Option& option) const {
    return request.at(option.name).get<T>();
  }

  [[nodiscard]] const Reclass& asked_reclass() const {
    return reclass.empty() ? reclass_on_reading : reclass;
  }
  [[nodiscard]] bool has_regions() const { return grid || !region_field.empty(); }
  // Whether its regions need the areas of whole patches (analyses/regions/across_borders.h).
  [[nodiscard]] bool crosses_borders() const { return names_mesh_cbc && has_regions(); }
  [[nodiscard]] Features features() const {
    return radii.empty() ? Features::polygons : Features::points;
  }
  [[nodiscard]] bool has_ids() const;  // Whether its patch table has a column of them.
  [[nodiscard]] bool uses_index() const {
    return !tile && edge_depth == 0 && !measures.needs.cells;
  }
  [[nodiscard]] Frame frame(const MapInfo& map) const {
    return frame(map, extent.value_or(window.value_or(map.rect())));
  }
  [[nodiscard]] Frame frame(const MapInfo& map, const Rect& bounds) const {
    return {bounds,
            connectivity,
            map.ground.get(),
            edge_depth,
            map.wraps && bounds.cols == map.shape.cols,
            measures.needs.margin ? 1 : 0,
            circle_on(map, edge_depth_m)};
  }
  [[nodiscard]] SizeMetrics size_metrics(const MapInfo& map) const {
    return {map.cell, window.value_or(map.rect()).cell_count(), metric_options.convention};
  }
  // Requires: the job and the map outlive it.
  [[nodiscard]] MeasureSet measure_set(const MapInfo& map, const Frame& of) const {
    return {measures, filter, {map, of, size_metrics(map), metric_options}};
  }
  [[nodiscard]] MeasureSet measure_set(const MapInfo& map) const {
    return measure_set(map, frame(map));
  }

  // Its first pass, if its measures need whole patches. That pass reports nothing.
  [[nodiscard]] Job for_scouting() const;

  [[nodiscard]] TableForm table_form(const MapInfo& map) const {
    return {
        map.cell,      edge_depth > 0, has_ids() ? map.shape.cols : 0, has_regions(), geoparquet,
        map.transform, map.crs_wkt,    measures.table_columns()};
  }
  [[nodiscard]] TableForm polygons_form(const MapInfo& map) const {
    TableForm form = table_form(map);
    form.points = false;
    form.outlines = true;
    return form;
  }
  [[nodiscard]] bool has_tables() const {
    return patches || measures.needs.links || measures.needs.outlines;
  }
  [[nodiscard]] std::vector<size_t> median_variables() const;

  // A later pass, which only counts these variables. It reports nothing either.
  [[nodiscard]] Job for_medians_of(std::span<const size_t> variables) const;
};

[[nodiscard]] const std::vector<Option>& census_options();
[[nodiscard]] const Option& census_option(std::string_view name);

// From an object that may have these options.
[[nodiscard]] Result<Job> job_from_json(const Json& json,
                                        std::span<const Option> options = census_options());

// The request with what it implies and with its lengths in cells, as a result's `run.job` shows it.
[[nodiscard]] Json as_run(const Job& job);

// The job without anything that its patches' names and sizes do not depend on.
[[nodiscard]] inline Job bare(Job job) {
  job.measures = {};
  job.metrics.clear();
  job.filter = {};
  job.tile.reset();
  job.edge_depth = 0;
  return job;
}

[[nodiscard]] Result<> check_window(const Job& job, const MapInfo& map);

// Whether the job makes sense on this map, as it measures it (census/measured_map.h).
[[nodiscard]] Result<> check_job(const Job& job, const MapInfo& map);

}  // namespace patchcensus
