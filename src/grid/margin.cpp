#include "grid/margin.h"

#include "grid/paste.h"

namespace patchcensus {

Result<> read_with_margin(const CellSource& source, const Rect& rect, const Frame& frame,
                          Cells& cells) {
  const Rect near = grown(rect, frame.edge_depth);
  const Rect inside = intersect(near, frame.bounds);
  if (!frame.wraps || inside.cols == near.cols) return source.read(inside, cells);

  // The map repeats once for each turn round the Earth. A deep margin may take several turns.
  const int64_t turn = frame.bounds.cols;
  Paste paste({near.col, inside.row, near.cols, inside.rows}, cells);
  Cells piece;
  for (int64_t shift = -divide_up(frame.edge_depth, turn) * turn; shift < near.end_col();
       shift += turn) {
    const Rect part = intersect({near.col - shift, near.row, near.cols, near.rows}, frame.bounds);
    if (part.empty()) continue;
    TRY(source.read(part, piece));
    piece.move_to_column(part.col + shift);
    TRY(paste.add(piece));
  }
  return {};
}

}  // namespace patchcensus
