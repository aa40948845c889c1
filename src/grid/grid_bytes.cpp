#include "grid/grid_bytes.h"

#include "grid/reclass.h"
#include "grid/unrecorded.h"
#include "grid/way_round.h"

namespace patchcensus {
namespace {

constexpr uint64_t has_ground = 1;
constexpr uint64_t has_wrapping = 2;
constexpr uint64_t has_turn = 4;
constexpr uint64_t has_recoding = 8;
constexpr uint64_t has_source_values = 16;

// One number says how the cells are measured. Versions up to 0.3.0 wrote the first two of these,
// and read any other as the second. From the last on, the excess is a Distortion's three numbers.
// A ground overrules it. So beside one, the second marks a map whose import has kept a record.
enum Measuring : uint8_t { not_flat, flat_unjudged, on_cylinder, flat_judged };

uint64_t measuring_of(const MapInfo& info) {
  if (info.is_cylindrical) return on_cylinder;
  if (info.ground && !is_unrecorded(info.recoding)) return flat_unjudged;
  if (!info.cell.known) return not_flat;
  if (!info.distortion) return flat_unjudged;
  const auto [area, length, unevenness] = *info.distortion;
  return flat_judged + (uint64_t{unevenness} << 32 | uint64_t{length} << 16 | area);
}

// Only releases that record their imports write these.
bool implies_a_record(uint64_t measuring, const MapInfo& info) {
  return measuring >= (info.ground ? flat_unjudged : on_cylinder);
}

Distortion distortion_in(uint64_t measuring) {
  const auto part = [&](int shift) {
    return static_cast<uint16_t>((measuring - flat_judged) >> shift);
  };
  return {part(0), part(16), part(32)};
}

SourceValues read_source_values(Reader& in) {
  SourceValues source{.is_range = in.number_up_to(1) == 1};
  source.values.resize(in.number_up_to(source.is_range ? 2 : max_classes + 1));
  for (double& value : source.values) {
    value = in.fixed<double>();
    in.require(source.is_range ? std::isfinite(value) : value >= min_code && value <= max_code);
  }
  in.require(!source.values.empty() && std::ranges::is_sorted(source.values));
  return in.ok() ? source : SourceValues();
}

}  // namespace

void write(Writer& out, const Rect& rect) {
  for (const int64_t value : {rect.col, rect.row, rect.cols, rect.rows}) out.number(value);
}

Rect read_rect(Reader& in) {
  Rect rect;
  for (int64_t* value : {&rect.col, &rect.row, &rect.cols, &rect.rows}) {
    *value = static_cast<int64_t>(in.number_up_to(max_side_cells));
  }
  in.require(rect.end_col() <= max_side_cells && rect.end_row() <= max_side_cells);
  return rect;
}

void write_legend(Writer& out, const Legend& legend) {
  out.number(legend.size());
  for (const auto& [code, style] : legend) {
    write_code(out, code);
    out.text(style.name);
    out.text(style.colour);
  }
}

Legend read_legend(Reader& in) {
  Legend legend;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const Code code = read_code(in);
    legend[code] = {std::string(in.text()), std::string(in.text())};
  }
  return legend;
}

void write(Writer& out, const NoDataRule& rule) {
  out.number(rule.values.size());
  for (const double value : rule.values) out.fixed(value);
  out.number(rule.has_mask ? 1 : 0);
  out.number(rule.is_stated ? 1 : 0);
}

NoDataRule read_no_data_rule(Reader& in) {
  NoDataRule rule{std::vector<double>(in.number_up_to(in.rest().size() / sizeof(double)))};
  for (double& value : rule.values) value = in.fixed<double>();
  rule.has_mask = in.number_up_to(1) == 1;
  rule.is_stated = in.number_up_to(1) == 1;
  return rule;
}

void write_map_info(Writer& out, const MapInfo& info) {
  write(out, info.rect());
  out.fixed(info.cell.width_m);
  out.fixed(info.cell.height_m);
  out.number(measuring_of(info));
  out.fixed(info.transform);
  out.text(info.crs_wkt);
  write_legend(out, info.legend);
  write(out, info.nodata);
  out.number(info.warnings.size());
  for (const std::string& warning : info.warnings) out.text(warning);
  const bool is_recoded =
      info.recoding != Recoding() &&
      (info.recoding != unrecorded() || implies_a_record(measuring_of(info), info));
  const bool is_in_degrees = info.ground && !info.is_cylindrical;
  out.number((is_in_degrees ? has_ground : 0) | (info.wraps ? has_wrapping : 0) |
             (info.turn_cols > 0 ? has_turn : 0) | (is_recoded ? has_recoding : 0) |
             (info.recoding.source.values.empty() ? 0 : has_source_values));
  if (is_in_degrees) out.fixed(info.ground->grid());
  if (info.turn_cols > 0) out.fixed(info.turn_cols);
  if (!is_recoded) return;
  out.text(info.recoding.rules);
  out.number(info.recoding.left_out.size());
  for (const Code code : info.recoding.left_out) write_code(out, code);
  const auto& [values, is_range] = info.recoding.source;
  if (values.empty()) return;
  out.number(is_range ? 1 : 0);
  out.number(values.size());
  for (const double value : values) out.fixed(value);
}

MapInfo read_map_info(Reader& in) {
  const Rect rect = read_rect(in);
  const auto [width_m, height_m] = in.fixed<std::array<double, 2>>();
  const uint64_t measuring = in.number();
  MapInfo info{.shape = {rect.cols, rect.rows},
               .cell = {width_m, height_m, measuring != not_flat},
               .transform = in.fixed<Geotransform>(),
               .crs_wkt = std::string(in.text())};
  in.require(!rect.empty() && is_measurable(info.cell.width_m) &&
             is_measurable(info.cell.height_m));
  info.legend = read_legend(in);
  info.nodata = read_no_data_rule(in);
  info.warnings.resize(in.number_up_to(100));
  for (std::string& warning : info.warnings) warning = in.text();
  const uint64_t flags =
      in.number_up_to(has_ground | has_wrapping | has_turn | has_recoding | has_source_values);
  if ((flags & has_ground) != 0) in.require(info.lay_on(in.fixed<LonLatGrid>()));
  info.wraps |= (flags & has_wrapping) != 0;
  if ((flags & has_turn) != 0) {
    info.turn_cols = in.fixed<double>();
    const double turns = static_cast<double>(info.shape.cols) / info.turn_cols;
    in.require(!info.ground && turns > 0.5 && turns <= max_projected_turns &&
               info.turn_cols >= 0.5);
  }
  if ((flags & has_recoding) != 0) {
    auto& [rules, left_out, source] = info.recoding;
    rules = in.text();
    in.require(rules.size() <= max_recoding_bytes && (rules.empty() || parse_reclass(rules)));
    left_out.resize(std::min<size_t>(in.count(), max_code - min_code));
    for (Code& code : left_out) code = read_code(in);
    if ((flags & has_source_values) != 0) source = read_source_values(in);
  } else if (!implies_a_record(measuring, info)) {
    info.recoding = unrecorded();
  }
  if (measuring == on_cylinder) in.require(in.ok() && measure_on_cylinder(info));
  if (measuring >= flat_judged && info.cell.known) info.set_distortion(distortion_in(measuring));
  return info;
}

}  // namespace patchcensus
