#include "analyses/analysis.h"

#include <fmt/ranges.h>

#include "base/check.h"
#include "base/text.h"
#include "census/edit_options.h"
#include "census/fit_to_map.h"
#include "census/legend_rules.h"
#include "census/region_rows.h"
#include "census/same_place.h"
#include "raster/crs/same_crs.h"
#include "raster/qgis_style.h"

namespace patchcensus {

Result<const Analysis*> analysis_named_in(const Json& request) {
  const Json kind = request.is_object() ? request.value("kind", Json()) : Json();
  std::vector<std::string> known;
  for (const Analysis& analysis : all_analyses()) {
    if (kind.is_null() || kind == analysis.name) return &analysis;
    known.push_back(analysis.name);
  }
  return fail(Problem::bad_input, "The job's kind must be one of these: {}.",
              fmt::join(known, ", "));
}

const Analysis& analysis_of(const Job& job) {
  return *analysis_named_in(job.request).value();
}

tl::unexpected<Error> has_no_regions(const Analysis& analysis) {
  const bool makes_a_map =
      std::ranges::count(analysis.options, OutputKind::raster, &Option::output) > 0;
  return fail(
      Problem::bad_input, "A {} job takes no regions; give it a window or a bbox, or {}.",
      analysis.name,
      makes_a_map ? "summarise its map by region in a GIS" : "take a census of each map by region");
}

Result<Job> read_job(Json request) {
  TRY_ASSIGN(const Analysis* analysis, analysis_named_in(request));
  if (request.is_object()) request.erase("kind");
  for (const char* name : {"regions", "region_field", "region", "invalid", "grid", "radii"}) {
    if (request.contains(name) && std::ranges::count(analysis->options, name, &Option::name) == 0) {
      return has_no_regions(*analysis);
    }
  }
  const bool knows_background =
      std::ranges::count(analysis->options, "barriers", &Option::name) > 0;
  if (request.contains("barriers") && !knows_background) {
    return fail(Problem::bad_input,
                "A {} job takes no barriers, since only a census knows background; give them a "
                "class, and name them with --edits.",
                analysis->name);
  }
  TRY_ASSIGN(Job job, job_from_json(request, analysis->options));
  if (analysis->name == census_kind) return job;
  if (!knows_background) TRY(check_no_background(job, fmt::format("A {} job", analysis->name)));
  if (sieve_of(job).value_or(Sieve()).fill.value_or(background_code) == background_code) {
    return fail(Problem::bad_input, "In a {} job, --mmu-fill must be nodata or a class.",
                analysis->name);
  }
  job.request["kind"] = analysis->name;
  return job;
}

namespace {

// Without a CRS, the same coordinates may have been declared in two units.
Result<> check_same_cell_size(const MapInfo& map, const MapInfo& other) {
  if (!map.crs_wkt.empty() || !map.cell.known || !other.cell.known ||
      std::abs(map.cell.width_m / other.cell.width_m - 1) < 1e-3) {
    return {};
  }
  return fail(Problem::bad_input,
              "The maps have the same coordinates, but one has cells of {:g} m and the other of "
              "{:g} m; give both the same --cell-size, or import them with it.",
              map.cell.width_m, other.cell.width_m);
}

}  // namespace

Result<> check_same_grid(const MapInfo& map, const MapInfo& other) {
  TRY_ASSIGN(const bool share_a_crs, is_same_crs(map.crs_wkt, other.crs_wkt));
  if (share_a_crs && map.rect() == other.rect() &&
      agree_on(map.rect(), map.transform, other.transform))
    return {};
  const auto name_of_crs = [](const MapInfo& each) {
    const auto parts = split(each.crs_wkt, '"');
    return parts.size() > 2 ? parts[1] : "none";
  };
  const auto grid_in_words = [](const MapInfo& each) {
    const Geotransform& t = each.transform;
    return fmt::format("{} by {} cells of {:.10g} by {:.10g} from {:.12g}, {:.12g}",
                       each.shape.cols, each.shape.rows, t[1], std::abs(t[5]), t[0], t[3]);
  };
  return fail(
      Problem::bad_input,
      "The maps do not lie on the same grid of cells, as {}; warp one onto the other's with "
      "gdalwarp -r near, giving the other's CRS as -t_srs, its extent as -te and its "
      "size as -ts.",
      share_a_crs
          ? fmt::format("one has {} and the other {}", grid_in_words(map), grid_in_words(other))
          : fmt::format("each has a different CRS ({}, and {})", name_of_crs(map),
                        name_of_crs(other)));
}

Result<> check_map_count(const Job& job, size_t count) {
  const Analysis& analysis = analysis_of(job);
  if (count == analysis.maps.size()) return {};
  return fail(Problem::bad_input, "This job names {} maps, but a {} job takes {}: {}.", count,
              analysis.name, analysis.maps.size(), fmt::join(analysis.maps, " and "));
}

Result<> check_may_have_layers(const Job& job) {
  const auto outputs = outputs_asked_for(job);
  if (outputs.empty() || has_region_table(job)) return {};
  return fail(Problem::bad_input,
              "The output '{}' is made for one map at a time; name one map, without a list or a "
              "pattern, or leave the output out.",
              outputs.begin()->first);
}

Result<Cost> fit_job(Job& job, std::span<const MapInfo> as_opened) {
  const Analysis& analysis = analysis_of(job);
  TRY(check_map_count(job, as_opened.size()));
  for (const MapInfo& other : as_opened.subspan(1)) {
    TRY(check_same_grid(as_opened.front(), other));
    TRY(check_same_cell_size(as_opened.front(), other));
  }
  std::vector<MapInfo> maps(as_opened.begin(), as_opened.end());
  for (const MapInfo& map : maps) TRY(check_legend(job, map));
  TRY(fit_to_map(job, maps.front()));
  TRY(check_job(job, maps.front()));
  for (const auto& [name, kind] : outputs_asked_for(job)) {
    if (kind != OutputKind::raster || analysis.has_coarse_raster) continue;
    TRY(check_raster_size(job.frame(maps.front()).bounds));
  }
  return analysis.check(job, maps);
}

std::map<std::string, OutputKind> outputs_asked_for(const Job& job) {
  std::map<std::string, OutputKind> kinds;
  for (const Option& option : analysis_of(job).options) {
    if (option.output != OutputKind::none && job.has(option) && job.get(option) != false)
      kinds[option.name] = option.output;
  }
  return kinds;
}

OutputForms output_forms(const Inputs& inputs) {
  const Analysis& analysis = analysis_of(inputs.job);
  const auto asked_for = outputs_asked_for(inputs.job);
  if (asked_for.empty()) return {};
  OutputForms forms = analysis.outputs(inputs);
  std::erase_if(forms, [&](const auto& form) { return !asked_for.contains(form.first); });
  CHECK(forms.size() == asked_for.size(), "an output of {} has no form", analysis.name);
  return forms;
}

std::string style_of_output(const std::string& name, const Job& job, const MapInfo& map,
                            const Json& result) {
  const std::vector<Option>& options = analysis_of(job).options;
  const auto option = std::ranges::find(options, name, &Option::name);
  if (option == options.end() || option->output != OutputKind::raster) return "";
  if (std::string own = option->style ? option->style(job, map) : ""; !own.empty()) return own;
  const Json values = result.value("values", Json::object());
  if (values.value("cells", uint64_t{0}) == 0) return "";
  return style_of_range(values.at("least"), values.at("most"));
}

Json describe_analyses() {
  Json analyses = Json::array();
  for (const Analysis& analysis : all_analyses()) {
    Json options = Json::array();
    for (const Option& option : analysis.options) options.push_back(describe(option));
    analyses.push_back({{"name", analysis.name},
                        {"summary", analysis.summary},
                        {"maps", analysis.maps},
                        {"options", options}});
  }
  return {{"analyses", analyses}};
}

}  // namespace patchcensus
