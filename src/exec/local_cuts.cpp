#include "exec/local_cuts.h"

#include "census/halve.h"

namespace patchcensus {
namespace {

constexpr uint64_t least_leaves_left_per_thread = 3;

// A vast map, which is mostly blank, gets larger leaves and not a longer list of them.
constexpr uint64_t enough_leaves = 1 << 13;

}  // namespace

std::vector<Part> cut_for_threads(const LocalCuts& cuts, int threads) {
  const Rect& bounds = cuts.bounds;
  const Rect corner = cuts.from_corner ? bounds : Rect{};
  const uint64_t usual_cells = std::max(cuts.leaf_cells, bounds.cell_count() / enough_leaves);
  uint64_t cells_left = bounds.cell_count();
  std::vector<Part> parts;
  const std::function<void(const Rect&)> cut = [&](const Rect& rect) {
    const uint64_t leaf_cells =
        std::min(usual_cells, cells_left / (least_leaves_left_per_thread * threads));
    if (const auto halves = halve(rect, cuts.grain); halves && rect.cell_count() > leaf_cells) {
      cut(halves->first);
      cut(halves->second);
      ++parts.back().merges_after;
      return;
    }
    cells_left -= rect.cell_count();
    parts.push_back({{{rect.col + corner.col, rect.row + corner.row, rect.cols, rect.rows}}});
  };
  cut({bounds.col - corner.col, bounds.row - corner.row, bounds.cols, bounds.rows});
  return parts;
}

}  // namespace patchcensus
