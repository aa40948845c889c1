#include "exec/local_cuts.h"

#include "census/halve.h"

namespace patchcensus {
namespace {

constexpr uint64_t least_leaves_left_per_thread = 3;

// A vast map, which is mostly blank, gets larger leaves and not a longer list of them.
constexpr uint64_t enough_leaves = 1 << 13;

// Labeling cells takes about this many times as long as reading their index.
constexpr uint64_t cells_over_index = 16;

}  // namespace

// The first round cuts leaves of the usual size, and so learns how much work there is in all.
std::vector<Part> cut_for_threads(const LocalCuts& cuts, int threads) {
  const Rect& bounds = cuts.bounds;
  const Rect corner = cuts.from_corner ? bounds : Rect{};
  const uint64_t usual_cells = std::max(cuts.leaf_cells, bounds.cell_count() / enough_leaves);
  std::optional<uint64_t> work_left;  // In cells that have to be labeled.
  uint64_t work = 0;
  std::vector<Part> parts;
  const std::function<void(const Rect&)> cut = [&](const Rect& rect) {
    const Rect leaf{rect.col + corner.col, rect.row + corner.row, rect.cols, rect.rows};
    const bool is_indexed = cuts.is_indexed && cuts.is_indexed(leaf);
    const uint64_t share =
        work_left ? *work_left / (least_leaves_left_per_thread * threads) : UINT64_MAX;
    const auto halves = halve(rect, cuts.grain);
    if (halves && !is_indexed && rect.cell_count() > std::min(usual_cells, share)) {
      cut(halves->first);
      cut(halves->second);
      ++parts.back().merges_after;
      return;
    }
    const uint64_t own = rect.cell_count() / (is_indexed ? cells_over_index : 1);
    work += own;
    if (work_left) *work_left -= std::min(*work_left, own);
    parts.push_back({{leaf}});
  };
  const Rect whole{bounds.col - corner.col, bounds.row - corner.row, bounds.cols, bounds.rows};
  cut(whole);
  if (threads == 1) return parts;  // Smaller leaves at the end only keep other threads busy.
  parts.clear();
  work_left = work;
  cut(whole);
  return parts;
}

}  // namespace patchcensus
