#include "cli/region_options.h"

#include <filesystem>

#include "census/earlier_imports.h"
#include "census/grid_raster.h"
#include "census/picked_regions.h"
#include "census/region_job.h"
#include "census/region_package.h"
#include "census/region_rows.h"
#include "census/zones.h"
#include "cli/raster_options.h"
#include "raster/vector/zones.h"
#include "regions/geojson.h"
#include "regions/long_edges.h"

namespace patchcensus {
namespace {

Result<RegionLayer> imported_zones(const std::string& path, const std::string& layer,
                                   const Job& job, const std::vector<std::string>& outputs) {
  if (job.region_field != default_region_field) return zones_have_no_field();
  if (!layer.empty()) return zones_have_no_layer();
  if (job.features() == Features::points)
    return fail(Problem::bad_input, "{} is an imported map; name a file of points.", path);
  Job plain;
  TRY_ASSIGN(const auto map, RasterArgument{path}.open(plain, outputs));
  TRY_ASSIGN(RegionLayer zones, zones_of(*map, [](uint64_t /*bytes*/) { return Result<>(); }));
  std::vector<Code> codes;
  codes.reserve(zones.regions.size());
  for (const Region& zone : zones.regions) codes.push_back(parse_code(zone.name).value());
  TRY(check_earlier_zones(map->info(), codes));
  cut_long_edges(zones.regions);
  return zones;
}

}  // namespace

void RegionOptions::add_to(CLI::App& command, bool on_a_cluster) {
  const auto add = [&](const char* name, auto& target, const char* type, const char* help) {
    return command.add_option(name, target, help)->type_name(type)->group("The job");
  };
  auto* file = add("--regions,--points,--candidates", path_, "FILE",
                   "Polygons in any OGR format and CRS; each region is a landscape of its own. Or "
                   "points, with --radii");
  if (on_a_cluster) {
    add("--region-set", set_name_, "NAME", "Or a set that `regions` lists, or map:NAME for zones")
        ->excludes(file);
    // A name that no file has is that of a map of zones.
    file->each([this](const std::string& name) {
      std::error_code ignored;
      const bool is_plain = name.find_first_of("./:{") == std::string::npos;
      if (is_plain && !std::filesystem::exists(name, ignored))
        set_name_ = std::string(zones_prefix) + name;
    });
  }
  add("--region-layer", layer_, "NAME", "If the file has several")->needs(file);
  // For the clients, which write the file themselves. Its driver may guess at another CRS.
  add("--region-crs", crs_, "WKT", "In place of the file's own")->needs(file)->group("");
  add("--regions-out", output_path_, "FILE.gpkg",
      "Also write the polygons with their metrics, or a grid as a FILE.tif");
}

Result<> RegionOptions::put_into(Json& request) const {
  const auto has = [&](const char* key) { return !request.value(key, Json()).is_null(); };
  if (!set_name_.empty() && !layer_.empty()) return zones_have_no_layer();
  if (!set_name_.empty()) request["regions"] = set_name_;
  if (has_file() || has("regions")) {
    if (!has("region_field")) request["region_field"] = default_region_field;
  } else if (has("region_field")) {
    return fail(Problem::bad_input, "--region-field needs polygons; name them with --regions.");
  }
  return {};
}

Result<> RegionOptions::check_output(const Job& job) const {
  if (!has_output()) return {};
  if (!job.region_set.empty() && !has_file()) {
    return fail(Problem::bad_input,
                "--regions-out writes the shapes of a file on this machine, and these regions are "
                "on the cluster; name their file, or use --format csv.");
  }
  if (!has_file() && !job.grid) {
    return fail(Problem::bad_input, "--regions-out needs --regions or --grid; add one of them.");
  }
  if (job.request.value("kind", "") == "change") {
    return fail(Problem::bad_input,
                "--regions-out writes metrics, and a change by region has none; use --format csv.");
  }
  if (has_region_table(job)) {
    return fail(Problem::bad_input, "A job has --regions-out or a --region-table; leave one out.");
  }
  if (!job.radii.empty()) {
    return fail(Problem::bad_input,
                "--regions-out writes polygons, and --radii makes none; use --format csv.");
  }
  if (!output_path_.ends_with(".gpkg") && !(job.grid && has_raster_output())) {
    return fail(Problem::bad_input,
                "--regions-out writes a GeoPackage; name a .gpkg file, or for a grid a .tif file.");
  }
  return {};
}

Result<> RegionOptions::check_no_output() const {
  if (!has_output()) return {};
  return fail(Problem::bad_input,
              "--regions-out takes the metrics of one map; name one, or use --format csv.");
}

Result<const StagedOutput*> RegionOptions::stage(Publication& publication) const {
  return has_output() ? publication.add(output_path_) : nullptr;
}

Result<GivenRegions> RegionOptions::load(const Job& job, const MapInfo& map,
                                         const std::vector<std::string>& outputs) const {
  GivenRegions given;
  if (has_file()) {
    TRY_ASSIGN(given.layer,
               RasterArgument{path_}.is_imported()
                   ? imported_zones(path_, layer_, job, outputs)
                   : read_regions(path_, job.region_field, layer_, job.features(), outputs,
                                  has_output() ? &given.attributes : nullptr, Flawed::kept));
    if (!crs_.empty()) given.layer.crs = is_stand_in_for_no_crs(crs_) ? "" : crs_;
    TRY_ASSIGN(given.layer, regions_picked_by(job, std::move(given.layer)));
    return given;
  }
  if (!job.grid) return fail(Problem::bad_input, "Name a file of polygons with --regions.");
  TRY_ASSIGN(given.layer.regions, grid_on_the_map(job, map));
  return given;
}

Result<> RegionOptions::save(const StagedOutput& output, GivenRegions given,
                             const ResultDocument& result) const {
  if (has_raster_output()) return write_grid_raster(output, result);
  if (given.layer.crs.empty()) given.layer.crs = result.json.at("run").at("map").at("crs");
  std::set<std::string> skipped;
  for (const Json& each : result.json.value("skipped", Json::array()))
    skipped.insert(each.at("region"));
  std::erase_if(given.layer.regions,
                [&](const Region& region) { return skipped.contains(region.name); });
  return write_region_package(output, given.layer, given.attributes, result);
}

}  // namespace patchcensus
