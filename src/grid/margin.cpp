#include "grid/margin.h"

#include "grid/paste.h"

namespace patchcensus {

// A map that wraps repeats once for each turn round the Earth. A deep margin may take several
// turns.
std::vector<MarginPart> parts_with_margin(const Rect& rect, const Frame& frame) {
  const Rect near = grown(rect, frame.margin());
  const int64_t turn = frame.bounds.cols;
  const int64_t turns = frame.wraps ? divide_up(frame.margin(), turn) : 0;
  std::vector<MarginPart> parts;
  for (int64_t shift = -turns * turn; shift <= turns * turn; shift += turn) {
    const Rect part = intersect({near.col - shift, near.row, near.cols, near.rows}, frame.bounds);
    if (!part.empty()) parts.push_back({part, shift});
  }
  return parts;
}

Result<> read_with_margin(const CellSource& source, const Rect& rect, const Frame& frame,
                          Cells& cells) {
  const std::vector<MarginPart> parts = parts_with_margin(rect, frame);
  const Rect& first = parts.front().rect;
  if (parts.size() == 1) return source.read(first, cells);

  const Rect near = grown(rect, frame.margin());
  Paste paste({near.col, first.row, near.cols, first.rows}, cells);
  Cells piece;
  for (const auto& [part, shift] : parts) {
    TRY(source.read(part, piece));
    piece.move_to(part.col + shift, piece.rect().row);
    TRY(paste.add(piece));
  }
  return {};
}

}  // namespace patchcensus
