#include "grid/grid_bytes.h"

namespace patchcensus {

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

}  // namespace patchcensus
