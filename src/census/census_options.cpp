// The options of a census. After a change here, run `./dev generate`.
#include <fmt/ranges.h>
#include <algorithm>

#include "base/check.h"
#include "census/choose_measures.h"
#include "census/class_options.h"
#include "census/edit_options.h"
#include "census/picked_regions.h"
#include "census/region_job.h"
#include "census/region_rows.h"
#include "grid/known_legends.h"
#include "label/cores.h"
#include "metrics/catalogue.h"
#include "raster/qgis_style.h"

namespace patchcensus {
namespace {

// How the landscape falls into classes and patches.
std::vector<Option> class_options() {
  std::vector<std::string> products;
  for (const KnownLegend& known : all_legends()) products.push_back(known.name);
  return {
      {.name = "connectivity",
       .type = one_of({4, 8}),
       .help = "With 8, cells that meet at a corner belong to one patch. With 4 they do not.",
       .fallback = 8,
       .store = [](const Json& v, Job& job) { job.connectivity = v; }},
      {.name = "reclass",
       .type = reclass_rules(),
       .help = "Regroups the classes, once: 10=1,20..40=2,80=nodata,9=background. Other classes "
               "stay as they are, unless there is a rule such as *=0. A range may be open, as in "
               "30.., or lack "
               "its upper end, as in 0..<0.5.",
       .store = [](const Json& v, Job& job) { job.reclass = reclass_from(v); }},
      {.name = "group",
       .type = named_groups(),
       .help = "In place of a reclass, named groups of classes: forest=10,95 and other=*. They are "
               "numbered from 1, and a class in no group is no-data.",
       .store =
           [](const Json& v, Job& job) {
             Groups groups = groups_from(v);
             job.reclass = std::move(groups.reclass);
             job.group_names = std::move(groups.names);
           }},
      {.name = "legend",
       .type = legend_of_classes(),
       .help = "Names and colours for the map's classes: a CSV file, a QGIS style, or one of " +
               fmt::to_string(fmt::join(products, ", ")) + ".",
       .store =
           [](const Json& v, Job& job) {
             job.legend = legend_from(v);
             job.reclass.of_legend = rules_of_legend(v);
           }},
  };
}

// What the landscape is.
std::vector<Option> place_options() {
  // GeoJSON is taken out of a request before the check, which therefore sees only the name of a
  // set.
  const OptionType polygons{"regions", "FILE", {{"type", {"object", "string"}}}, [](const Json& v) {
                              return must_be(v.is_string() && v != "",
                                             "GeoJSON, or the name of a set of regions");
                            }};
  OptionType origin{"point", "X,Y", bounding_box().schema, nullptr, bounding_box().from_text};
  origin.schema.update({{"minItems", 2}, {"maxItems", 2}});
  origin.check = [](const Json& v) {
    return must_be(v.is_array() && v.size() == 2 && v[0].is_number() && v[1].is_number(),
                   "X,Y: two numbers");
  };
  return {
      {.name = "window",
       .type = rectangle(),
       .help = "Treats this rectangle of cells as the whole landscape: column, row, columns, rows.",
       .store = [](const Json& v, Job& job) { job.window = Rect{v[0], v[1], v[2], v[3]}; }},
      {.name = "bbox",
       .type = bounding_box(),
       .help = "A window in the map's own coordinates. It takes the cells whose centres lie within "
               "it."},
      {.name = "regions",
       .type = polygons,
       .help =
           "Polygons. Those with the same name are one region, which is a landscape of its own.",
       .store = [](const Json& v, Job& job) { job.region_set = v; }},
      {.name = "region_field",
       .type = any_text("NAME"),
       .help = R"(The field that names a region; by default "name".)",
       .store = [](const Json& v, Job& job) { job.region_field = v; }},
      region_option(),
      invalid_option(),
      region_table_option(),
      {.name = "radii",
       .type = lengths(),
       .help = "Takes points in place of polygons, and makes a region of the cells within each of "
               "these distances of each point: 500m,1km.",
       .store =
           [](const Json& v, Job& job) {
             for (const Json& each : v) job.radii.push_back({each, distance_from(each).metres});
           }},
      {.name = "grid",
       .type = distance(),
       .help = "Square regions with this side, in cells or with a unit: 500, 300m, 5km.",
       .store = [](const Json& v, Job& job) { job.grid = distance_from(v); }},
      {.name = "grid_origin",
       .type = origin,
       .help = "A point that the grid's lines pass through, in the map's own coordinates. On a "
               "projected map, a side in metres is then not rounded to cells."},
  };
}

// `medians` adds the medians. It is off because they may take further passes: 6.2 s on a GeoTIFF
// whose one pass takes 4.4. Turn it on when they are wanted. See journal/medians.md.
//
// `count_boundary` is another definition of edge, so there is no gain to measure. It is off because
// the map's border is no edge between classes; turn it on to match a study that counts it. No
// journal entry covers it; see docs/reference/metrics.md.
std::vector<Option> metric_options() {
  std::vector<std::string> metric_names;
  for (const Metric& metric : all_metrics()) metric_names.push_back(metric.name);
  return {
      {.name = "metrics",
       .type = names(),
       .help = "Names, or the groups default, cores, measures and medians. The group all is the "
               "default ones with their medians, and everything is every metric. `patchcensus "
               "metrics` explains them.",
       .examples = metric_names,
       .store = [](const Json& v, Job& job) { job.metrics = v; }},
      {.name = "medians",
       .type = flag(),
       .help = "Also reports exact medians.",
       .store =
           [](const Json& /*v*/, Job& job) {
             if (job.metrics.empty()) job.metrics = {"default"};
             job.metrics.emplace_back("medians");
           }},
      {.name = "count_boundary",
       .type = flag(),
       .help = "Counts no-data and the map's edge in te and ed.",
       .store = [](const Json& v, Job& job) { job.metric_options.count_boundary = v; }},
      {.name = "contrast",
       .type = pair_weights(),
       .help =
           "Weights of pairs of classes, for cwed, teci and econ: 10:20=0.3. Other pairs weigh 1.",
       .store = [](const Json& v,
                   Job& job) { job.metric_options.contrast = pair_weights_from(v); }},
      {.name = "radius",
       .type = distance(),
       .help =
           "How far prox, simi, connect and links look, in cells or with a unit: 10, 500m, 2km.",
       .store =
           [](const Json& v, Job& job) {
             job.metric_options.radius_cells = distance_from(v).cells;
             job.metric_options.radius_m = distance_from(v).metres;
           }},
      {.name = "gap",
       .type = distance(),
       .help =
           "Patches of a class that come within this distance count as one, in np, pd, lpi, mesh, "
           "eca, division, split and the statistics of area: 10, 500m, 2km.",
       .store =
           [](const Json& v, Job& job) {
             job.metric_options.gap_cells = distance_from(v).cells;
             job.metric_options.gap_m = distance_from(v).metres;
           }},
      {.name = "similarity",
       .type = pair_weights(),
       .help = "Weights of pairs of classes, for simi: 10:20=0.5. Other pairs weigh 0.",
       .store = [](const Json& v,
                   Job& job) { job.metric_options.similarity = pair_weights_from(v); }},
      {.name = "max_classes",
       .type = whole_number(1, INT32_MAX),
       .help = "The number of possible classes, for rpr.",
       .store = [](const Json& v, Job& job) { job.metric_options.max_classes = v.get<int64_t>(); }},
      {.name = "edge_depth",
       .type = distance(max_edge_depth),
       .help = "Also reports core areas, which lie this far inside patches: up to 100 steps from "
               "cell to cell, or a straight distance such as 100m. Naming a core metric implies 1.",
       // fit_to_map turns metres into cells.
       .store = [](const Json& v,
                   Job& job) { job.edge_depth = std::max<int64_t>(distance_from(v).cells, 1); }},
  };
}

std::vector<Option> method_options() {
  return {
      {.name = "convention",
       .type = one_of({"fragstats", "landscapemetrics"}),
       .help = "Whose definition holds where the two programs differ; by default FRAGSTATS's.",
       .store =
           [](const Json& v, Job& job) {
             if (v == "landscapemetrics")
               job.metric_options.convention = Convention::landscapemetrics;
           }},
      // Another definition of sizes, so there is no gain to measure. Off because a map's metres
      // may not be the ground's; turn it on to match FRAGSTATS. See journal/true-metres.md.
      {.name = "map_units",
       .type = flag(),
       .help = "Takes areas and lengths as they are on the map, however its projection distorts "
               "them, as FRAGSTATS does. A map in degrees is still measured on the ground.",
       .store = [](const Json& v, Job& job) { job.map_units = v; }},
      {.name = "tile",
       .type = whole_number(1),
       .help = "Labels the cells in tiles of at most this side. It never changes the answer.",
       .store = [](const Json& v, Job& job) { job.tile = v.get<int64_t>(); }},
      // Gains nothing, and is off because a repeated question then costs as much as a new one. Turn
      // it on to time the computing itself. See journal/remembered-answers.md.
      {.name = "no_reuse",
       .type = flag(),
       .help =
           "Uses no remembered summary or answer, for benchmarks. It never changes the answer."},
  };
}

// The range of any other measure is not known beforehand, so QGIS is left to find it.
std::string style_of_labels(const Job& job, const MapInfo& map) {
  if (job.labels == LabelWith::area) return style_of_sizes(0.01, "ha");
  if (job.labels == LabelWith::cells) return style_of_sizes(1, "cells");
  if (job.labels != LabelWith::id) return "";
  const Rect window = job.window.value_or(map.rect());
  return style_of_ids(static_cast<double>(window.row * map.shape.cols),
                      static_cast<double>(window.end_row() * map.shape.cols));
}

std::vector<std::string> names_of_columns() {
  std::vector<std::string> all;
  for (const MeasureKind& kind : all_measures()) all.push_back(kind.name);
  all.emplace_back(whole_area_metric);
  return all;
}

std::vector<Option> output_options() {
  std::vector<Json> labels{"id", "area", "cells"};
  for (const MeasureKind& kind : all_measures()) {
    if (kind.is_one_number()) labels.emplace_back(kind.name);
  }
  labels.insert(labels.end(), {true, false});
  return {
      // Gives a row for each patch. Off because the table takes time and about 4 bytes a patch;
      // turn it on to look at single patches. See journal/parquet.md.
      {.name = "patches",
       .type = flag(),
       .help = "A table of every patch.",
       .output = OutputKind::table,
       .store = [](const Json& v, Job& job) { job.patches = v; }},
      // Gives shapes for a GIS. Off because it took 0.7 to 1.5 core-seconds where the census took
      // 0.2; turn it on to draw or overlay patches. See journal/outlines.md.
      {.name = "polygons",
       .type = flag(),
       .help = "The patch table with each patch's outline, as a multipolygon.",
       .output = OutputKind::table},
      // Gives the graph of neighbours. Off because it took 1.7 to 2.7 core-seconds where the census
      // took 0.2; turn it on to study connectivity. See journal/outlines.md.
      {.name = "links",
       .type = flag(),
       .help = "A table of the pairs of patches of one class that lie within the radius of each "
               "other, with their distances.",
       .output = OutputKind::table},
      {.name = "patch_metrics",
       .type = names(),
       .help = "More columns for the patch table and the polygons: names, or all.",
       .examples = names_of_columns()},
      {.name = "min_area",
       .type = real_number(0, "HECTARES"),
       .help = "Leaves patches of fewer hectares out of the tables. Metrics still count them.",
       .store = [](const Json& v, Job& job) { job.filter.min_area_ha = v; }},
      {.name = "min_cells",
       .type = whole_number(0),
       .help = "Leaves patches of fewer cells out of the tables.",
       .store = [](const Json& v, Job& job) { job.filter.min_cells = v; }},
      {.name = "patch_classes",
       .type = classes(),
       .help = "Keeps only these classes in the tables.",
       .store = [](const Json& v, Job& job) { v.get_to(job.filter.classes); }},
      // Lets a GIS place the table's rows. Off because it adds a column that plain tables do not
      // need, whose cost was not measured; turn it on for a GIS. See journal/parquet.md.
      {.name = "geoparquet",
       .type = flag(),
       .help =
           "Gives each patch a point in the table's Parquet file: the centre of its first cell.",
       .store = [](const Json& v, Job& job) { job.geoparquet = v; }},
      {.name = "labels",
       .type = one_of(labels),
       .help = "A map in which each cell holds its patch's id, or else its area, its cells or a "
               "patch metric.",
       .output = OutputKind::raster,
       .other_flag = "--label-with",
       .store =
           [](const Json& v, Job& job) {
             job.labels = v == "area"    ? LabelWith::area
                          : v == "cells" ? LabelWith::cells
                                         : LabelWith::id;
             if (const auto measure = find_measure(v.is_string() ? v.get<std::string>() : "")) {
               job.labels = LabelWith::measure;
               job.painted_measure = *measure;
             }
           },
       .style = style_of_labels},
  };
}

}  // namespace

const std::vector<Option>& census_options() {
  static const std::vector<Option> all = [] {
    std::vector<Option> options = class_options();
    for (const auto more : {edit_options, place_options, metric_options, method_options,
                            output_options, row_options}) {
      std::ranges::move(more(), std::back_inserter(options));
    }
    return options;
  }();
  return all;
}

const Option& census_option(std::string_view name) {
  const auto found = std::ranges::find(census_options(), name, &Option::name);
  CHECK(found != census_options().end(), "a census has no option {}", name);
  return *found;
}

Result<Job> job_from_json(const Json& json, std::span<const Option> options) {
  Job job;
  TRY_ASSIGN(job.request, check_request(options, json));
  for (const auto& [one, other] : {std::pair("reclass", "group"), {"window", "bbox"}}) {
    if (!job.request.contains(one) || !job.request.contains(other)) continue;
    return fail(Problem::bad_input, "A job has either a {} or a {}; leave one of them out.", one,
                other);
  }
  for (const Option& option : options) {
    if (option.store && job.has(option)) option.store(job.request[option.name], job);
  }
  TRY(check_edit_options(job));
  TRY_ASSIGN(const auto named, select_metrics(job.metrics));
  TRY_ASSIGN(job.measures, choose_measures(job));
  job.names_groups = job.measures.has(group_measure());
  job.names_mesh_cbc = std::ranges::any_of(named, &Metric::crosses_borders);
  const bool needs_cores =
      job.measures.needs.cores || std::ranges::any_of(named, &Metric::needs_cores);
  if (job.edge_depth == 0 && needs_cores) job.edge_depth = 1;
  return job;
}

Json as_run(const Job& job) {
  Json json = with_groups_as_a_list(job.request);
  if (!job.metrics.empty()) json["metrics"] = job.metrics;
  json.erase("medians");
  if (job.edge_depth > 0 && job.edge_depth_m == 0) json["edge_depth"] = job.edge_depth;
  if (job.grid && job.grid->cells > 0 && !json.contains("grid_origin"))
    json["grid"] = job.grid->cells;
  if (const auto& w = job.window) json["window"] = {w->col, w->row, w->cols, w->rows};
  json.erase("bbox");
  return json;
}

}  // namespace patchcensus
