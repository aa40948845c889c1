#include "census/halve.h"

#include <bit>

namespace patchcensus {
namespace {

struct Line {
  int64_t at = 0;
  // The side of the quadtree's squares that this line separates. Zero if there is no line.
  int64_t spacing = 0;
};

Line coarsest_line(int64_t begin, int64_t end, int64_t step) {
  const auto first = static_cast<uint64_t>(begin / step);
  const auto last = static_cast<uint64_t>((end - 1) / step);
  const uint64_t rank = std::bit_floor(first ^ last);
  return {static_cast<int64_t>(last & (0 - rank)) * step, static_cast<int64_t>(rank) * step};
}

}  // namespace

std::optional<std::pair<Rect, Rect>> halve(const Rect& rect, Shape step) {
  const Line upright = coarsest_line(rect.col, rect.end_col(), step.cols);
  const Line level = coarsest_line(rect.row, rect.end_row(), step.rows);
  if (upright.spacing == 0 && level.spacing == 0) return std::nullopt;
  if (upright.spacing > level.spacing) {
    return {{{rect.col, rect.row, upright.at - rect.col, rect.rows},
             {upright.at, rect.row, rect.end_col() - upright.at, rect.rows}}};
  }
  return {{{rect.col, rect.row, rect.cols, level.at - rect.row},
           {rect.col, level.at, rect.cols, rect.end_row() - level.at}}};
}

}  // namespace patchcensus
