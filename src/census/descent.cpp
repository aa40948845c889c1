#include "census/descent.h"

#include "census/halve.h"

namespace patchcensus {

Cutting cut_for_descent(const Rect& rect, Shape step, const Rect& anchor) {
  // This makes up to 16 x 16 parts, whose rims are 16 times as long as the rectangle's own.
  constexpr int halvings = 8;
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

std::vector<uint32_t> open_patches_of(const Summary& unclosed, const Frame& frame) {
  std::vector<bool> is_open(unclosed.open.size());
  std::vector<uint32_t> open;
  for (const Side side : all_sides) {
    if (!is_seam(side, unclosed.rect, frame)) continue;
    for (const RimRun& run : unclosed.rims[side]) {
      if (run.patch == no_patch || is_open[run.patch]) continue;
      is_open[run.patch] = true;
      open.push_back(run.patch);
    }
  }
  return open;
}

}  // namespace patchcensus
