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

}  // namespace patchcensus
