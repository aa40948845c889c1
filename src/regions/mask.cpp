#include "regions/mask.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "regions/discs.h"

namespace patchcensus {
namespace {

// A row has few spans and a tile many rows, so counting them out by row does most of the sorting.
void sort_spans(std::vector<RowSpan>& spans, const Rect& rect) {
  if (std::ranges::is_sorted(spans)) return;
  std::vector<uint32_t> next(rect.rows + 1);
  for (const RowSpan& span : spans) ++next[span.row - rect.row + 1];
  std::partial_sum(next.begin(), next.end(), next.begin());
  std::vector<RowSpan> sorted(spans.size());
  for (const RowSpan& span : spans) sorted[next[span.row - rect.row]++] = span;
  for (int64_t row = 0; row < rect.rows; ++row) {
    const std::span own(sorted.begin() + (row == 0 ? 0 : next[row - 1]),
                        sorted.begin() + next[row]);
    if (own.size() > 2) {
      std::ranges::sort(own, {}, &RowSpan::col);
    } else if (own.size() == 2 && own[1].col < own[0].col) {
      std::swap(own[0], own[1]);
    }
  }
  spans = std::move(sorted);
}

// Finds the spans of one polygon within `rect`.
class PolygonScan {
 public:
  PolygonScan(const Rect& rect, std::vector<RowSpan>& spans)
      : rect_(rect), spans_(spans), flips_(rect.rows + 1) {
    crossings_.reserve(3 * rect.rows);
  }

  void add_edge(Vertex from, Vertex to) {
    if (from.y == to.y) return add_level_edge(from, to);
    if (from.y > to.y) std::swap(from, to);
    if (to.y < static_cast<double>(rect_.row) || from.y > static_cast<double>(rect_.end_row()) ||
        std::min(from.x, to.x) > static_cast<double>(rect_.end_col())) {
      return;
    }
    const int32_t first = first_row_from(from.y);
    const int32_t end = first_row_from(to.y);
    if (std::max(from.x, to.x) < static_cast<double>(rect_.col)) {
      flips_[first - rect_.row] ^= 1;
      flips_[end - rect_.row] ^= 1;
      return;
    }
    for (int32_t row = first; row < end; ++row) {
      const double x = (row + 0.5 - from.y) * (to.x - from.x) / (to.y - from.y) + from.x;
      crossings_.push_back({row, first_col_after(x)});
    }
  }

  // Crossings east of the rectangle were left out, so a row's last span may run to its end.
  void finish() {
    uint8_t begins_inside = 0;
    for (int64_t row = rect_.row; row < rect_.end_row(); ++row) {
      begins_inside ^= flips_[row - rect_.row];
      if (begins_inside == 0) continue;
      crossings_.push_back({static_cast<int32_t>(row), static_cast<int32_t>(rect_.col)});
    }
    sort_spans(crossings_, rect_);
    for (size_t i = 0; i < crossings_.size(); ++i) {
      RowSpan span = crossings_[i];
      const bool is_paired = i + 1 < crossings_.size() && crossings_[i + 1].row == span.row;
      span.end_col = is_paired ? crossings_[++i].col : static_cast<int32_t>(rect_.end_col());
      if (span.col < span.end_col) spans_.push_back(span);
    }
  }

 private:
  // The crossings give a ring its northern edges. A southern one runs westwards.
  void add_level_edge(Vertex from, Vertex to) {
    const int32_t row = first_row_from(from.y);
    if (row == rect_.end_row() || row + 0.5 != from.y) return;
    const RowSpan span{row, first_col_after(to.x), first_col_after(from.x)};
    if (span.col < span.end_col) spans_.push_back(span);
  }

  // The first row whose centre is at or beyond y.
  [[nodiscard]] int32_t first_row_from(double y) const {
    y = std::clamp(y, static_cast<double>(rect_.row), static_cast<double>(rect_.end_row()));
    const auto row = static_cast<int32_t>(y);
    return row + 0.5 >= y ? row : row + 1;
  }

  [[nodiscard]] int32_t first_col_after(double x) const {
    return static_cast<int32_t>(
        std::clamp(x + 0.5, static_cast<double>(rect_.col), static_cast<double>(rect_.end_col())));
  }

  Rect rect_;
  std::vector<RowSpan>& spans_;
  std::vector<RowSpan> crossings_;  // Without their end_col.
  std::vector<uint8_t> flips_;      // Rows at which an edge west of the rectangle begins or ends.
};

void add_rows_of(const Rect& rect, std::vector<RowSpan>& spans) {
  for (auto row = static_cast<int32_t>(rect.row); row < rect.end_row(); ++row) {
    spans.push_back({row, static_cast<int32_t>(rect.col), static_cast<int32_t>(rect.end_col())});
  }
}

}  // namespace

Mask::Mask(const RegionSet& set, std::span<const PlacedPolygon> placed_polygons, const Rect& rect,
           const Ruler* ruler)
    : rect_(rect) {
  spans_.reserve(placed_polygons.empty() ? 0 : rect.rows + rect.rows / 2);
  for (const PlacedPolygon& placed_polygon : placed_polygons) {
    const Rect shared = intersect(placed_polygon.box, rect);
    if (shared.empty()) continue;
    if (!placed_polygon.polygon) {
      const auto& disc = set.disc_of(placed_polygon.region);
      if (disc && ruler != nullptr) {
        add_spans_of(*disc, *ruler, shared, spans_);
      } else {
        add_rows_of(shared, spans_);
      }
      continue;
    }
    PolygonScan scan(shared, spans_);
    for (const Ring& ring : set.polygon_of(placed_polygon)) {
      for (size_t i = 1; i < ring.size(); ++i) scan.add_edge(ring[i - 1], ring[i]);
    }
    scan.finish();
  }
  sort_spans(spans_, rect);
  size_t count = 0;
  for (const RowSpan span : spans_) {
    if (count == 0 || spans_[count - 1].row != span.row || spans_[count - 1].end_col < span.col) {
      spans_[count++] = span;
    } else {
      spans_[count - 1].end_col = std::max(spans_[count - 1].end_col, span.end_col);
    }
  }
  spans_.resize(count);
}

std::span<const RowSpan> Mask::spans_of_rows(int64_t row, int64_t end_row) const {
  return {std::ranges::lower_bound(spans_, row, {}, &RowSpan::row),
          std::ranges::lower_bound(spans_, end_row, {}, &RowSpan::row)};
}

uint64_t Mask::cells_in(const Rect& part) const {
  uint64_t cells = 0;
  for (const RowSpan& span : spans_of_rows(part.row, part.end_row())) {
    cells += intersect(part, {span.col, span.row, span.end_col - span.col, 1}).cell_count();
  }
  return cells;
}

std::pair<int64_t, int64_t> Mask::columns_in(const Rect& part) const {
  int64_t col = part.end_col();
  int64_t end_col = part.col;
  for (const RowSpan& span : spans_of_rows(part.row, part.end_row())) {
    if (span.end_col <= part.col || span.col >= part.end_col()) continue;
    col = std::min<int64_t>(col, span.col);
    end_col = std::max<int64_t>(end_col, span.end_col);
  }
  return {std::max(col, part.col), std::min(end_col, part.end_col())};
}

Coverage Mask::coverage_of(const Rect& part) const {
  int64_t full_rows = 0;
  for (const RowSpan& span : spans_of_rows(part.row, part.end_row())) {
    if (span.end_col <= part.col || span.col >= part.end_col()) continue;
    if (span.col > part.col || span.end_col < part.end_col()) return Coverage::some;
    ++full_rows;
  }
  if (full_rows == 0) return Coverage::none;
  return full_rows == part.rows ? Coverage::all : Coverage::some;
}

}  // namespace patchcensus
