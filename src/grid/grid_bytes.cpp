#include "grid/grid_bytes.h"

namespace patchcensus {
namespace {

constexpr uint64_t has_ground = 1;
constexpr uint64_t has_wrapping = 2;
constexpr uint64_t has_turn = 4;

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
  out.number(info.cell.known ? 1 : 0);
  out.fixed(info.transform);
  out.text(info.crs_wkt);
  write_legend(out, info.legend);
  write(out, info.nodata);
  out.number(info.warnings.size());
  for (const std::string& warning : info.warnings) out.text(warning);
  out.number((info.ground ? has_ground : 0) | (info.wraps ? has_wrapping : 0) |
             (info.turn_cols > 0 ? has_turn : 0));
  if (info.ground) out.fixed(info.ground->grid());
  if (info.turn_cols > 0) out.fixed(info.turn_cols);
}

MapInfo read_map_info(Reader& in) {
  const Rect rect = read_rect(in);
  MapInfo info{.shape = {rect.cols, rect.rows},
               .cell = {in.fixed<double>(), in.fixed<double>(), in.number() != 0},
               .transform = in.fixed<Geotransform>(),
               .crs_wkt = std::string(in.text())};
  in.require(!rect.empty() && is_measurable(info.cell.width_m) &&
             is_measurable(info.cell.height_m));
  info.legend = read_legend(in);
  info.nodata = read_no_data_rule(in);
  info.warnings.resize(in.number_up_to(100));
  for (std::string& warning : info.warnings) warning = in.text();
  const uint64_t flags = in.number_up_to(has_ground | has_wrapping | has_turn);
  if ((flags & has_ground) != 0) in.require(info.lay_on(in.fixed<LonLatGrid>()));
  info.wraps |= (flags & has_wrapping) != 0;
  if ((flags & has_turn) != 0) {
    info.turn_cols = in.fixed<double>();
    const double turns = static_cast<double>(info.shape.cols) / info.turn_cols;
    in.require(!info.ground && turns > 0.5 && turns <= max_projected_turns &&
               info.turn_cols >= 0.5);
  }
  return info;
}

}  // namespace patchcensus
