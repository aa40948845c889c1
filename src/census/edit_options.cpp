#include "census/edit_options.h"

#include "base/text.h"
#include "census/measured_map.h"

namespace patchcensus {
namespace {

// A path may have colons of its own, but then has more than numbers after the last.
Result<MaskChoice> read_mask(const Json& value) {
  TRY(must_be(value.is_string(), "a raster, with any classes after a colon, as in dem.tif:..<500"));
  const auto& text = value.get_ref<const std::string&>();
  const size_t colon = text.rfind(':');
  MaskChoice mask{text, {{0, no_data}}};
  mask.rule.others = 1;
  if (colon != text.npos && text.find_first_not_of("0123456789.,<>=+- ", colon + 1) == text.npos) {
    mask = {text.substr(0, colon)};
    for (const auto each : split(std::string_view(text).substr(colon + 1), ',')) {
      TRY(mask.rule.add(each, 1));
    }
    mask.rule.others = no_data;
  }
  TRY(must_be(!mask.raster.empty(), "the name of a raster"));
  return mask;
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
  type.check = [](const Json& value) { return read_mask(value).map([](const MaskChoice&) {}); };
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
  return std::ranges::any_of(std::array{"edits", "mask", "barriers", "at"}, [&](const char* name) {
    return request.contains(name) && !request[name].is_null();
  });
}

double barrier_width_of(const Job& job) {
  const auto width = job.request.find("barrier_width");
  return width == job.request.end() ? 0 : distance_from(*width).metres;
}

std::optional<MaskChoice> mask_of(const Job& job) {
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

std::set<Code> classes_of_edits(const GivenChanges& given) {
  std::set<Code> codes;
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
