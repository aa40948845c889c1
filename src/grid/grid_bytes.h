// Codes, rectangles and legends, as every stored format writes them.
#pragma once

#include "base/bytes.h"
#include "grid/map_info.h"

namespace patchcensus {

// A class, background_code or no_data.
inline void write_code(Writer& out, Code code) {
  out.signed_number(code);
}
[[nodiscard]] inline Code read_code(Reader& in) {
  const int64_t code = in.signed_number();
  return in.require(code >= background_code && code <= no_data) ? static_cast<Code>(code) : no_data;
}

void write(Writer& out, const Rect& rect);
[[nodiscard]] Rect read_rect(Reader& in);

void write_legend(Writer& out, const Legend& legend);
[[nodiscard]] Legend read_legend(Reader& in);

void write(Writer& out, const NoDataRule& rule);
[[nodiscard]] NoDataRule read_no_data_rule(Reader& in);

// All but `has_wide_values`.
void write_map_info(Writer& out, const MapInfo& info);
[[nodiscard]] MapInfo read_map_info(Reader& in);

}  // namespace patchcensus
