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
  };
}

bool needs_placing(const Json& request) {
  return std::ranges::any_of(std::array{"edits", "mask", "barriers"}, [&](const char* name) {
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

Result<> check_edit_options(const Job& job) {
  if (!job.request.contains("barrier_width") || job.request.contains("barriers")) return {};
  return fail(Problem::bad_input, "--barrier-width needs lines; name them with --barriers.");
}

Result<> check_changes(const GivenChanges& given, const MapInfo& map) {
  bool has_widths = given.barrier_width_m > 0;
  for (const Pen& pen : given.edits.pens) {
    has_widths |= pen.width_m > 0;
    if (!is_class(pen.code) || std::ranges::count(map.nodata.values, pen.code) == 0) continue;
    return fail(Problem::bad_input,
                "The map cannot hold the class {}, which is its no-data value; choose another "
                "class, or write nodata.",
                pen.code);
  }
  if (!has_widths) return {};
  if (map.cell.gives_metres()) return check_unspoiled({.lengths = true}, "a line's width", map);
  return fail(Problem::bad_input,
              "This map's cells cannot be measured in metres, so a line cannot have a width; "
              "buffer it into a polygon.");
}

}  // namespace patchcensus
