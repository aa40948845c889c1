#include "census/edit_options.h"

#include "base/text.h"
#include "census/layers.h"
#include "census/measured_map.h"

namespace patchcensus {
namespace {

constexpr size_t most_burns = 16;

// A path may have colons of its own, but then has more than numbers after the last.
Result<OverlayChoice> read_overlay(const std::string& text, Reclass without_classes) {
  const size_t colon = text.rfind(':');
  OverlayChoice choice{{std::move(without_classes)}, text};
  choice.rule.others = 1;
  if (colon != text.npos && text.find_first_not_of("0123456789.,<>=+- ", colon + 1) == text.npos) {
    choice = {{}, text.substr(0, colon), text.substr(colon)};
    for (const auto each : split(std::string_view(text).substr(colon + 1), ',')) {
      TRY(choice.rule.add(each, 1));
    }
    choice.rule.others = no_data;
  }
  TRY(must_be(!choice.raster.empty(), "the name of a raster"));
  return choice;
}

Result<OverlayChoice> read_mask(const Json& value) {
  TRY(must_be(value.is_string(), "a raster, with any classes after a colon, as in dem.tif:..<500"));
  return read_overlay(value, {{0, no_data}});
}

Result<OverlayChoice> read_burn(const Json& value) {
  const std::string text = value.is_string() ? value.get<std::string>() : "";
  const size_t sign = text.rfind('=');
  const auto code = sign == text.npos ? std::nullopt : parse_new_code(text.substr(sign + 1));
  TRY(must_be(code && code != background_code,
              "a raster, and after = a class or nodata, as in alerts.tif=40"));
  TRY_ASSIGN(OverlayChoice burn, read_overlay(text.substr(0, sign), {}));
  burn.burns = code;
  return burn;
}

Json as_list(const Json& value) {
  return value.is_array() ? value : Json::array({value});
}

OptionType burns() {
  OptionType type = any_text("RASTER[:CLASSES]=CLASS");
  type.name = "texts";
  type.schema = {{"type", {"array", "string"}}, {"items", {{"type", "string"}}}};
  type.check = [](const Json& value) -> Result<> {
    for (const Json& each : as_list(value)) TRY(read_burn(each));
    return must_be(!value.empty() && value.size() <= most_burns,
                   fmt::format("1 to {} rasters", most_burns));
  };
  type.from_text = [](std::string_view text) { return Json::array({text}); };
  type.repeats = true;
  return type;
}

OptionType raster_of_loss() {
  OptionType type = any_text("RASTER=CLASS");
  type.check = [](const Json& value) -> Result<> {
    TRY_ASSIGN(const OverlayChoice loss, read_burn(value));
    return must_be(loss.classes.empty(), "a raster without classes, as in lossyear.tif=0");
  };
  return type;
}

std::vector<std::string> read_years(const Json& value) {
  const std::string text = value.is_string() ? value.get<std::string>() : "";
  const size_t dots = text.find("..");
  if (dots == text.npos) return {};
  const auto first = parse_number<uint16_t>(text.substr(0, dots));
  const auto last = parse_number<uint16_t>(text.substr(dots + 2));
  std::vector<std::string> years;
  if (!first || !last || *last - *first >= static_cast<int>(max_layers)) return years;
  for (int year = *first; year <= *last; ++year) years.push_back(std::to_string(year));
  return years;
}

OptionType span_of_years() {
  OptionType type = any_text("FIRST..LAST");
  type.name = "years";
  type.check = [](const Json& value) {
    return must_be(!read_years(value).empty(),
                   fmt::format("up to {} years, as in 2000..2025", max_layers));
  };
  return type;
}

OptionType shapes() {
  OptionType type = any_text("FILE");
  type.name = "shapes";
  type.schema = {{"type", {"object", "string"}}};
  type.check = [](const Json& value) {
    return must_be(value.is_object() || (value.is_string() && value != ""),
                   "GeoJSON, or the name of a file or of a stored set");
  };
  return type;
}

OptionType raster_and_classes() {
  OptionType type = any_text("RASTER[:CLASSES]");
  type.check = [](const Json& value) { return read_mask(value).map([](const OverlayChoice&) {}); };
  return type;
}

OptionType width() {
  OptionType type = distance();
  type.check = [is_distance = type.check](const Json& value) {
    const double metres = is_distance(value) ? distance_from(value).metres : 0;
    return must_be(metres > 0 && metres <= max_line_width_m,
                   fmt::format("a length with a unit, such as 20m, up to {}m", max_line_width_m));
  };
  return type;
}

std::optional<Sieve> read_unit(const Json& value) {
  const std::string text = value.is_string() ? in_lower_case(value.get<std::string>()) : "";
  for (const auto& [unit, hectares] :
       {std::pair<std::string_view, double>{"ha", 1}, {"km2", 100}, {"m2", 1e-4}, {"cells", 0}}) {
    if (!text.ends_with(unit)) continue;
    const auto number = trimmed(std::string_view(text).substr(0, text.size() - unit.size()));
    const Sieve sieve{hectares * parse_number<double>(number).value_or(0),
                      hectares > 0 ? 0 : parse_number<uint64_t>(number).value_or(0)};
    if ((sieve.unit_ha > 0 && std::isfinite(sieve.unit_ha)) || sieve.unit_cells > 0) return sieve;
  }
  return std::nullopt;
}

OptionType mapping_unit() {
  OptionType type = any_text("AREA");
  type.check = [](const Json& value) {
    return must_be(read_unit(value).has_value(),
                   "an area with a unit, such as 0.5ha, 900m2, 1km2 or 6cells");
  };
  return type;
}

std::optional<Code> fill_named(const Json& value) {
  return parse_new_code(value.is_string() ? value.get<std::string>() : value.dump());
}

OptionType fill_of_unit() {
  OptionType type = any_text("nodata|background|CLASS|neighbour");
  type.name = "class_or_word";
  type.schema = {{"type", {"integer", "string"}}};
  type.check = [](const Json& value) {
    return must_be(fill_named(value) || value == "neighbour",
                   "nodata, background, a class or neighbour");
  };
  return type;
}

}  // namespace

std::vector<Option> edit_options() {
  return {
      {.name = "loss_year",
       .type = raster_of_loss(),
       .help = "Makes a layer for each of the years. Where this raster holds n > 0, the cell has "
               "that class from n years after the first on."},
      {.name = "years",
       .type = span_of_years(),
       .help = "The years of the loss, such as 2000..2025."},
      {.name = "burn",
       .type = burns(),
       .help = "Where another raster has these values, or else any data, the cell gets that class, "
               "as in alerts.tif:1..=40. On a cluster, it names an imported map."},
      {.name = "edits",
       .type = shapes(),
       .help = "Polygons and lines that are burnt into the map in order, before the reclass. Each "
               "has a field class, and a line may have a width in metres. In a change, they edit "
               "the later map."},
      {.name = "mask",
       .type = raster_and_classes(),
       .help = "Keeps only the cells where another raster has these values, such as "
               "dem.tif:..<500, or else any value but 0. On a cluster, it names an imported map."},
      {.name = "barriers",
       .type = shapes(),
       .help = "Lines or polygons, such as roads, that no patch crosses. The cells that they touch "
               "become background, unless they are no-data."},
      {.name = "barrier_width",
       .type = width(),
       .help = "The whole width of the barriers' lines, such as 20m."},
      {.name = "mmu",
       .type = mapping_unit(),
       .help = "A minimum mapping unit, such as 0.5ha or 6cells. The map's smaller patches are "
               "replaced before anything is counted."},
      {.name = "mmu_fill",
       .type = fill_of_unit(),
       .help = "What replaces them: nodata, which is the default, background, a class after the "
               "reclass, or in a census their largest neighbour."},
  };
}

std::vector<Option> row_options() {
  return {{.name = "largest",
           .type = whole_number(1, 1'000'000),
           .help = "Keeps only so many of the largest patches of each class, and of each region, "
                   "in the tables."},
          {.name = "at",
           .type = shapes(),
           .help = "Points. The patch table then has a row for each, with its name and the whole "
                   "patch beneath it."}};
}

bool needs_placing(const Json& request) {
  return std::ranges::any_of(
      std::array{"loss_year", "burn", "edits", "mask", "barriers", "at"},
      [&](const char* name) { return request.contains(name) && !request[name].is_null(); });
}

double barrier_width_of(const Job& job) {
  const auto width = job.request.find("barrier_width");
  return width == job.request.end() ? 0 : distance_from(*width).metres;
}

std::string OverlayChoice::text_with(const std::string& raster_and_classes) const {
  if (!burns) return raster_and_classes;
  return raster_and_classes + '=' + (burns == no_data ? "nodata" : std::to_string(*burns));
}

Error OverlayChoice::about(Error error) const {
  if (!burns) return error;
  return {error.problem, fmt::format("The raster of {} is read as a mask. {}",
                                     counts_years ? "--loss-year" : "--burn", error.message)};
}

std::vector<OverlayChoice> overlays_of(const Job& job) {
  std::vector<OverlayChoice> all;
  if (auto mask = mask_of(job)) all.push_back(std::move(*mask));
  if (job.request.contains("loss_year")) {
    OverlayChoice& loss = all.emplace_back(read_burn(job.request["loss_year"]).value());
    const size_t years = years_of(job.request).size();
    if (years > 1) loss.rule.ranges = {{1, static_cast<double>(years - 1), false, 1}};
    loss.rule.others = no_data;
    loss.counts_years = true;
  }
  for (const Json& each : as_list(job.request.value("burn", Json::array())))
    all.push_back(read_burn(each).value());
  return all;
}

std::vector<std::string> years_of(const Json& request) {
  return request.contains("years") ? read_years(request["years"]) : std::vector<std::string>();
}

void end_years_at(const std::string& year, Json& request) {
  if (const auto years = years_of(request); !years.empty())
    request["years"] = years.front() + ".." + year;
}

Result<> check_one_map_for_years(const Json& request, size_t maps) {
  if (maps == 1 || !request.contains("years")) return {};
  return fail(Problem::bad_input, "--years makes the layers of one map; name only one.");
}

std::optional<OverlayChoice> mask_of(const Job& job) {
  if (!job.request.contains("mask")) return std::nullopt;
  return read_mask(job.request["mask"]).value();
}

std::optional<Sieve> sieve_of(const Job& job) {
  auto sieve = job.request.contains("mmu") ? read_unit(job.request["mmu"]) : std::nullopt;
  if (!sieve) return sieve;
  sieve->rule = job.connectivity;
  sieve->fill = fill_named(job.request.value("mmu_fill", Json("nodata")));
  return sieve;
}

bool wants_whole_areas(const Job& job) {
  const auto names = job.request.find("patch_metrics");
  return names != job.request.end() &&
         std::count(names->begin(), names->end(), whole_area_metric) > 0;
}

uint64_t further_cells_of(const Job& job, const MapInfo& map, uint64_t cells, uint64_t regions) {
  constexpr uint64_t cells_per_candidate = 1 << 18;
  const auto sieve = sieve_of(job);
  const bool ranks = job.request.contains("to_class");
  const bool keeps_a_tree =
      ranks || job.request.contains("at") || (wants_whole_areas(job) && job.has_regions());
  const uint64_t of_tree = keeps_a_tree ? job.frame(map).bounds.cell_count() + cells : 0;
  if (!sieve) return of_tree + (ranks ? regions * cells_per_candidate : 0);
  return of_tree +
         (sieve->fill ? cells + of_tree : map.rect().cell_count() + 16 * (cells + of_tree));
}

Result<> check_areas_asked_for(const Job& job, const MapInfo& map) {
  const Sieve sieve = sieve_of(job).value_or(Sieve());
  if (sieve.unit_ha > 0 || wants_whole_areas(job)) {
    const char* const what =
        sieve.unit_ha > 0 ? "an --mmu that is not in cells" : whole_area_metric;
    if (!map.cell.gives_metres()) {
      return fail(Problem::bad_input, "This map's cells cannot be measured, so it cannot have {}.",
                  what);
    }
    TRY(check_unspoiled({.areas = true}, what, map));
  }
  if (!job.request.contains("mmu")) return {};
  const Uint128 of_one = map.ground ? map.ground->area(map.shape.rows / 2) : 0;
  if (!sieve.is_small({.area_cells = max_unit_cells, .ground_area = of_one * max_unit_cells},
                      map.cell))
    return {};
  return fail(Problem::bad_input,
              "A minimum mapping unit may have {} cells at most; choose a smaller one.",
              max_unit_cells);
}

Result<> check_edit_options(const Job& job) {
  const auto has = [&](const char* option) { return job.request.contains(option); };
  for (const auto& [option, needed] : {std::pair("barrier_width", "barriers"),
                                       {"mmu_fill", "mmu"},
                                       {"loss_year", "years"},
                                       {"years", "loss_year"},
                                       {"grid_origin", "grid"},
                                       {"at", "patches"},
                                       {"largest", has("polygons") ? "polygons" : "patches"}}) {
    if (!has(option) || has(needed)) continue;
    return fail(Problem::bad_input, "{} needs {}; add that, or leave it out.", flag_named(option),
                flag_named(needed));
  }
  for (const auto& [one, other] :
       {std::pair("largest", "links"), {"at", "links"}, {"at", "largest"}, {"at", "geoparquet"}}) {
    if (!has(one) || !has(other)) continue;
    return fail(Problem::bad_input, "A job has either {} or {}; leave one of them out.",
                flag_named(one), flag_named(other));
  }
  if (!has("at") || !job.has_regions()) return {};
  return fail(Problem::bad_input,
              "--at gives whole patches, which no region cuts; leave the regions out.");
}

std::set<Code> classes_of_edits(const GivenChanges& given,
                                std::span<const OverlayChoice> overlays) {
  std::set<Code> codes;
  for (const Overlay& each : overlays) {
    if (each.burns) codes.insert(*each.burns);
  }
  for (const Pen& pen : given.edits.pens) codes.insert(pen.code);
  return codes;
}

Result<> check_changes(const GivenChanges& given, const MapInfo& map) {
  bool has_widths = given.barrier_width_m > 0;
  for (const Pen& pen : given.edits.pens) has_widths |= pen.width_m > 0;
  if (!has_widths) return {};
  if (map.cell.gives_metres()) return check_unspoiled({.lengths = true}, "a line's width", map);
  return fail(Problem::bad_input,
              "This map's cells cannot be measured in metres, so a line cannot have a width; "
              "buffer it into a polygon.");
}

}  // namespace patchcensus
