#include "edits/line_cells.h"

#include "base/wide.h"
#include "regions/box.h"

namespace patchcensus {
namespace {

// The first and the last of the cells whose closed sides hold a place: one cell, or two.
struct Touched {
  int64_t first = 0;
  int64_t last = 0;
};

Touched cells_at(Int128 numerator, Int128 per_cell) {
  const auto quotient = static_cast<int64_t>(numerator / per_cell);
  const Int128 rest = numerator - quotient * per_cell;
  return {rest > 0 ? quotient : quotient - 1, rest < 0 ? quotient - 1 : quotient};
}

void add_span(int64_t row, Touched cols, const Rect& rect, std::vector<RowSpan>& spans) {
  const int64_t col = std::max(cols.first, rect.col);
  const int64_t end_col = std::min(cols.last + 1, rect.end_col());
  if (col >= end_col) return;
  spans.push_back(
      {static_cast<int32_t>(row), static_cast<int32_t>(col), static_cast<int32_t>(end_col)});
}

// Requires: it does not run upwards.
void add_thin(Vertex from, Vertex to, const Rect& rect, std::vector<RowSpan>& spans) {
  const int64_t x = to_steps(from.x);
  const int64_t y = to_steps(from.y);
  const int64_t across = to_steps(to.x) - x;
  const int64_t down = to_steps(to.y) - y;
  const auto crossing = [&](int64_t line, bool is_exit) {
    if (down == 0) return cells_at(is_exit ? x + across : x, steps_per_cell);
    const int64_t gone = std::clamp<int64_t>(line * steps_per_cell - y, 0, down);
    return cells_at(Int128{x} * down + Int128{across} * gone, Int128{down} * steps_per_cell);
  };
  const int64_t last = std::min(cells_at(y + down, steps_per_cell).last, rect.end_row() - 1);
  for (int64_t row = std::max(cells_at(y, steps_per_cell).first, rect.row); row <= last; ++row) {
    const Touched entry = crossing(row, false);
    const Touched exit = crossing(row + 1, true);
    add_span(row, {std::min(entry.first, exit.first), std::max(entry.last, exit.last)}, rect,
             spans);
  }
}

// How far east a segment's buffer gets between y = 0 and y = `height`. That is on the circle round
// one of its ends, or where its eastern side crosses one of those two lines.
double eastern_end(Vertex from, Vertex to, double radius, double height) {
  double most = -unbounded;
  for (const Vertex end : {from, to}) {
    const double off = end.y - std::clamp(end.y, 0.0, height);
    if (std::abs(off) > radius) continue;
    most = std::max(most, end.x + std::sqrt((radius - off) * (radius + off)));
  }
  const double across = to.x - from.x;
  const double down = to.y - from.y;
  if (down <= 0) return most;
  const double scale = radius / std::sqrt(across * across + down * down);
  for (const double line : {0.0, height}) {
    const double gone = (line - from.y + across * scale) / down;
    if (gone >= 0 && gone <= 1) most = std::max(most, from.x + down * scale + gone * across);
  }
  return most;
}

void add_wide(Vertex from, Vertex to, const GroundCircle& reach, const Rect& rect,
              std::vector<RowSpan>& spans) {
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    const auto size_m = reach.cell_m(row);
    const auto last_col = [&](double east) {
      const auto in_metres = [&](Vertex v) {
        return Vertex{east * v.x * size_m.first, (v.y - static_cast<double>(row)) * size_m.second};
      };
      const double x = eastern_end(in_metres(from), in_metres(to), reach.radius_m, size_m.second);
      return static_cast<int64_t>(std::floor(std::clamp(x / size_m.first, -0x1p40, 0x1p40)));
    };
    add_span(row, {-last_col(-1) - 1, last_col(1)}, rect, spans);
  }
}

}  // namespace

void add_cells_touched(Vertex from, Vertex to, const GroundCircle& reach, const Rect& rect,
                       std::vector<RowSpan>& spans) {
  if (from.y > to.y) std::swap(from, to);
  // A wide line takes these too, so that no rounding can open a very narrow one.
  add_thin(from, to, rect, spans);
  if (reach.radius_m > 0) add_wide(from, to, reach, rect, spans);
}

}  // namespace patchcensus
