#include "outlines/corners.h"

#include <algorithm>

namespace patchcensus {
namespace {

// Requires: the corners come in ascending order.
void add_to_last(SignedCorner corner, Corners& corners) {
  if (corners.empty() || corners.back().place != corner.place) {
    corners.push_back(corner);
  } else if ((corners.back().sign += corner.sign) == 0) {
    corners.pop_back();
  }
}

}  // namespace

// The runs' upper corners are in ascending order, and so are their lower ones. It merges the two.
void add_corners(std::span<const CellRun> runs, Corners& corners) {
  const auto corner_at = [&](size_t i, bool is_lower) -> SignedCorner {
    const CellRun& run = runs[i / 2];
    const bool is_eastern = i % 2 == 1;
    return {place_of(is_eastern ? run.end_col : run.col, run.row + (is_lower ? 1 : 0)),
            is_eastern == is_lower ? 1 : -1};
  };
  const size_t count = 2 * runs.size();
  for (size_t upper = 0, lower = 0; lower < count; ++lower) {
    const SignedCorner next = corner_at(lower, true);
    while (upper < count && corner_at(upper, false).place <= next.place) {
      add_to_last(corner_at(upper++, false), corners);
    }
    add_to_last(next, corners);
  }
}

// Each tile's corners are in order already, which suits a merge sort.
void simplify(Corners& corners) {
  if (!std::ranges::is_sorted(corners, {}, &SignedCorner::place)) {
    std::ranges::stable_sort(corners, {}, &SignedCorner::place);
  }
  auto kept = corners.begin();
  for (auto next = corners.begin(); next != corners.end();) {
    SignedCorner sum{next->place};
    for (; next != corners.end() && next->place == sum.place; ++next) sum.sign += next->sign;
    if (sum.sign != 0) *kept++ = sum;
  }
  corners.erase(kept, corners.end());
}

uint64_t vertices_inside(const Corners& corners, const Rect& rect) {
  uint64_t count = 0;
  for (const auto& [place, sign] : corners) {
    if (rect.contains({col_of(place) - 1, row_of(place) - 1, 2, 2})) count += std::abs(sign);
  }
  return count;
}

// The sum may wrap round on the way, but ends in range.
uint64_t cells_within(const Corners& corners) {
  uint64_t cells = 0;
  for (const auto& [place, sign] : corners) {
    cells += static_cast<uint64_t>(sign) * static_cast<uint64_t>(row_of(place) * col_of(place));
  }
  return cells;
}

void write(Writer& out, const Corners& corners) {
  out.number(corners.size());
  Place last = 0;
  for (const auto& [place, sign] : corners) {
    out.signed_number(row_of(place) - row_of(last));
    out.signed_number(col_of(place) - col_of(last));
    out.number(sign + 2);
    last = place;
  }
}

Corners read_corners(Reader& in, const Rect& rect) {
  const Rect with_rim{rect.col, rect.row, rect.cols + 1, rect.rows + 1};
  Corners corners(in.count());
  uint32_t row = 0;
  uint32_t col = 0;
  for (SignedCorner& corner : corners) {
    row += static_cast<uint32_t>(in.signed_number());
    col += static_cast<uint32_t>(in.signed_number());
    corner = {place_of(col, row), static_cast<int64_t>(in.number_up_to(4)) - 2};
    in.require(with_rim.contains({col, row, 1, 1}));
  }
  return corners;
}

}  // namespace patchcensus
