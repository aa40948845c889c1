#include "census/region_job.h"

#include "base/check.h"
#include "census/option_types.h"
#include "census/picked_regions.h"
#include "census/region_entries.h"
#include "census/region_rows.h"
#include "grid/grid_bytes.h"
#include "metrics/catalogue.h"
#include "raster/sandboxed/placing.h"
#include "regions/box.h"
#include "regions/plane.h"

namespace patchcensus {
namespace {

constexpr size_t most_regions_with_all_metrics = 5'000;
constexpr size_t max_regions_times_metrics = 2'500'000;

// A job may cost as much as this many plain ones, or on a small map this many cells.
constexpr double max_coverings = 200;
constexpr double cells_always_allowed = 1e11;

// Roughly what a class takes in a region's entry, and each of its metrics.
constexpr uint64_t bytes_per_class = 70;
constexpr uint64_t bytes_per_metric = 25;
constexpr uint64_t max_estimate_bytes = 8 * max_result_bytes;

Result<> check_result_size(const Job& job, size_t regions) {
  if (has_region_table(job)) return {};
  TRY_ASSIGN(const auto metrics,
             select_metrics(metrics_for_regions(job, regions), job.edge_depth > 0));
  if (regions * metrics.size() <= max_regions_times_metrics) return {};
  return fail(Problem::bad_input,
              "{} metrics for each of {} regions make too large a result; name up to {} with "
              "--metrics.",
              metrics.size(), regions, max_regions_times_metrics / regions);
}

}  // namespace

Result<RegionSet> grid_of(const Job& job, const MapInfo& map, const std::optional<Rect>& part) {
  TRY_ASSIGN(const SquareGrid grid, square_grid(job, map));
  const Rect window = job.window.value_or(map.rect());
  return RegionSet::grid(grid.cols, grid.rows, intersect(part.value_or(window), window));
}

Json describe_grid(const Job& job, const MapInfo& map) {
  const Rect w = job.window.value_or(map.rect());
  Json json{{"side_cells", job.grid.value().cells}, {"window", {w.col, w.row, w.cols, w.rows}}};
  if (!job.request.contains("grid_origin")) return json;
  const SquareGrid grid = square_grid(job, map).value();
  json.update({{"cols", grid.cols}, {"rows", grid.rows}, {"transform", grid.transform}});
  return json;
}

Result<std::vector<Region>> grid_on_the_map(const Job& job, const MapInfo& map) {
  TRY_ASSIGN(const SquareGrid lines, square_grid(job, map));
  return squares_on_the_map(lines, map.transform);
}

std::vector<Region> squares_on_the_map(const SquareGrid& lines, const Geotransform& transform) {
  const auto& [cols, rows, of_squares] = lines;
  const RegionSet grid =
      RegionSet::grid(cols, rows, {cols[0], rows[0], cols.back() - cols[0], rows.back() - rows[0]});
  std::vector<Region> squares = grid.regions();
  for (const PlacedPolygon& placed_polygon : grid.placed_polygons()) {
    squares[placed_polygon.region].polygons = {Polygon{box_of(placed_polygon.box).outline()}};
  }
  transform_regions(transform, squares);
  return squares;
}

Option invalid_option() {
  // Skipping saves repairing the file first. Off so that no report lacks a region unnoticed; turn
  // it on for a register that is not yours to repair. See journal/registers.md.
  return {.name = "invalid",
          .type = one_of({"refuse", "skip"}),
          .help = "What becomes of regions that are not valid; by default the job is refused."};
}

Flawed flawed_regions_of(const Job& job) {
  return job.request.value("invalid", "") == "skip" ? Flawed::kept : Flawed::refused;
}

Result<RegionSet> RegionsOnTheMap::place(const Job& job, const MapInfo& map,
                                         double seconds_for_discs) && {
  if (regions.empty()) {
    return fail(Problem::bad_input, "None of the regions is valid. {}", skipped.front().flaw);
  }
  TRY_ASSIGN(RegionSet set,
             RegionSet::place(std::move(regions), map, job.frame(map).bounds, seconds_for_discs));
  set.set_skipped(std::move(skipped));
  return set;
}

Result<RegionsOnTheMap> regions_on_the_map(RegionLayer layer, const Job& job, const MapInfo& map,
                                           const Reserve& reserve_extra, bool is_traced) {
  TRY(check_region_count(layer.regions.size()));
  RegionsOnTheMap found;
  TRY_ASSIGN(found.regions, check_and_reproject(std::move(layer), map, flawed_regions_of(job),
                                                reserve_extra, is_traced));
  found.skipped = take_flawed(found.regions);
  if (!job.radii.empty()) {
    TRY_ASSIGN(found.regions, discs_round(found.regions, job.radii, map));
  }
  return found;
}

void add_skipped_regions(const RegionSet& set, Json& document) {
  for (const auto& [name, flaw] : set.skipped()) {
    document["skipped"].push_back({{"region", name}, {"status", "invalid"}, {"reason", flaw}});
  }
}

std::string grid_key(MapInfo map) {
  map.legend.clear();
  map.warnings.clear();
  map.nodata = {};
  map.recoding = {};
  Writer out;
  write_map_info(out, map);
  return out.take();
}

Result<> check_region_options(const Job& job, const MapInfo& map) {
  if (!job.radii.empty() && job.region_field.empty()) {
    return fail(Problem::bad_input, "--radii needs points; name them with --points.");
  }
  if (picks_regions(job) && job.region_field.empty()) {
    return fail(Problem::bad_input,
                "--region picks from a file or a set; name one with --regions or --region-set.");
  }
  if (job.request.contains("invalid") && job.region_field.empty()) {
    return fail(Problem::bad_input, "--invalid is about polygons; name them with --regions.");
  }
  if (job.grid && !job.region_field.empty()) {
    return fail(Problem::bad_input, "A job has either regions or a grid; leave one of them out.");
  }
  if (job.has_regions() && job.labels) {
    return fail(Problem::bad_input,
                "Regions may overlap, so they have no labelled map; make one with a --window.");
  }
  TRY(check_region_table(job));
  if (!job.grid) return {};
  TRY_ASSIGN(const SquareGrid grid, square_grid(job, map));
  return check_result_size(job, grid.squares());
}

Result<> check_none_goes_the_long_way(const RegionSet& set) {
  const auto found = std::ranges::find_if(set.regions(), &Region::goes_the_long_way);
  if (found == set.regions().end()) return {};
  return fail(Problem::bad_input, "The region '{}' {}", found->name, about_edge_in_doubt);
}

Result<> check_regions(const RegionSet& set, const Job& job, const MapInfo& map) {
  TRY(check_none_goes_the_long_way(set));
  const auto map_cells = static_cast<double>(map.rect().cell_count());
  if (set.covered_cells() > std::max(cells_always_allowed, max_coverings * map_cells)) {
    return fail(Problem::bad_input,
                "The regions' bounding boxes cover the map {:.0f} times over, and a job may cover "
                "it {} times; split them into several jobs.",
                set.covered_cells() / map_cells, max_coverings);
  }
  return check_result_size(job, set.size());
}

Result<> check_largest_result(const RegionSet& set, const Job& job,
                              std::span<const Code> map_classes) {
  std::set<Code> classes;
  for (const Code code : map_classes) classes.insert(reclassed(job.reclass, code));
  std::erase_if(classes, std::not_fn(is_class));
  uint64_t rows = 0;
  for (size_t region = 0; region < set.size(); ++region) {
    rows += std::min<uint64_t>(classes.size(), set.box_of(region).cell_count());
  }
  TRY_ASSIGN(const auto metrics,
             select_metrics(metrics_for_regions(job, set.size()), job.edge_depth > 0));
  const Subject a_class{.code = 0};
  const uint64_t per_row = std::ranges::count_if(
      metrics, [&](const Metric* metric) { return metric->applies_to(a_class); });
  const uint64_t bytes = rows * (bytes_per_class + bytes_per_metric * per_row);
  if (bytes <= max_estimate_bytes) return {};
  return fail(Problem::bad_input,
              "{} regions with up to {} classes could make a result of {} MiB, and it may have {}; "
              "use fewer regions or --metrics, or merge classes with --reclass.",
              set.size(), classes.size(), bytes >> 20, max_result_bytes >> 20);
}

std::vector<std::string> metrics_for_regions(const Job& job, size_t regions) {
  if (!job.metrics.empty() || regions <= most_regions_with_all_metrics) return job.metrics;
  std::vector<std::string> names(few_metrics.begin(), few_metrics.end());
  if (job.edge_depth > 0) names.insert(names.end(), {"tca", "ndca"});
  return names;
}

}  // namespace patchcensus
