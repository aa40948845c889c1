#include "census/descent.h"

#include "census/halve.h"

namespace patchcensus {

Cutting cut_for_descent(const Rect& rect, Shape step, const Rect& anchor) {
  constexpr int halvings = 8;  // The parts' rims then come to 16 times the rectangle's own.
  Cutting cutting;
  const std::function<void(const Rect&, int)> cut = [&](const Rect& part, int left) {
    if (const auto halves = left > 0 ? halve(part, step) : std::nullopt) {
      cut(halves->first, left - 1);
      cut(halves->second, left - 1);
      ++cutting.merges_after.back();
      return;
    }
    cutting.parts.push_back({part.col + anchor.col, part.row + anchor.row, part.cols, part.rows});
    cutting.merges_after.push_back(0);
  };
  cut({rect.col - anchor.col, rect.row - anchor.row, rect.cols, rect.rows}, halvings);
  return cutting;
}

}  // namespace patchcensus
