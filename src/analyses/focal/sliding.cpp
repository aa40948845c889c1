// Moves a window along each row of a tile.
//
// For a square, each column keeps a short list of what it holds within the window's rows. A step
// east adds one column's list and takes away another's, so its time follows the number of classes
// there and not the side. For a circle, a step changes the two ends of each of its rows.
#include "analyses/focal/window_totals.h"
#include "analyses/moving_window.h"

namespace patchcensus {
namespace {

// A tile's surroundings, as ranks. Columns and rows count from their corner. What it finds there,
// it gives to the `add_cells` or `add_faces` of a `counter`.
class Surroundings {
 public:
  Surroundings(Cells cells, const MapInfo& map, Counts counts)
      : cells_(std::move(cells)),
        has_faces_(counts >= Counts::edges),
        rows_differ_(map.ground != nullptr),
        rows_(cells_.rect().rows) {
    const Frame frame{.ground = map.ground.get()};
    const Rect on_the_map = intersect(cells_.rect(), map.rect());
    for (int64_t row = on_the_map.row; row < on_the_map.end_row(); ++row) {
      const auto height = static_cast<uint64_t>(frame.length(row, 1, /*upright=*/true));
      const auto top = static_cast<uint64_t>(frame.length(row, 1, /*upright=*/false));
      const auto bottom = static_cast<uint64_t>(frame.length(row + 1, 1, /*upright=*/false));
      rows_[row - cells_.rect().row] = {
          .cell = {1, 0, 2 * height + top + bottom, cell_size_in(map, row)},
          .east = {1, 1, height},
          .south = {1, 0, bottom}};
    }
  }

  [[nodiscard]] int64_t cols() const { return cells_.rect().cols; }
  [[nodiscard]] int64_t first_row() const { return cells_.rect().row; }  // On the map.
  [[nodiscard]] Rank at(int64_t col, int64_t row) const {
    return cells_.data()[row * cols() + col];
  }

  [[nodiscard]] bool has_faces() const { return has_faces_; }
  [[nodiscard]] bool differs(int64_t col, int64_t row, int64_t other_row) const {
    return rows_differ_ || at(col, row) != at(col, other_row);
  }

  template <int Sign>
  void cell(int64_t col, int64_t row, auto& counter) const {
    const Rank rank = at(col, row);
    if (rank != no_rank) counter.add_cells(rank, Sign > 0 ? rows_[row].cell : -rows_[row].cell);
  }
  template <int Sign>
  void east_face(int64_t col, int64_t row, auto& counter) const {
    face<Sign>(at(col, row), at(col + 1, row), rows_[row].east, counter);
  }
  template <int Sign>
  void south_face(int64_t col, int64_t row, auto& counter) const {
    face<Sign>(at(col, row), at(col, row + 1), rows_[row].south, counter);
  }

 private:
  struct Row {
    FocalSums cell;
    FocalSums east;
    FocalSums south;
  };

  template <int Sign>
  void face(Rank a, Rank b, const FocalSums& one, auto& counter) const {
    if (!has_faces_ || a == no_rank || b == no_rank) return;
    counter.add_faces(std::min(a, b), std::max(a, b), Sign > 0 ? one : -one);
  }

  Cells cells_;
  bool has_faces_;
  bool rows_differ_;  // In the size of their cells.
  std::vector<Row> rows_;
};

// The cells and faces of a strip, with one entry for each class and each pair that occurs there.
class Strip {
 public:
  void add_cells(Rank rank, const FocalSums& cells) { add_faces(rank, no_rank, cells); }

  void add_faces(Rank low, Rank high, const FocalSums& faces) {
    for (Entry& entry : entries_) {
      if (entry.low != low || entry.high != high) continue;
      entry.sums += faces;
      if (entry.sums.count > 0) return;
      entry = entries_.back();
      return entries_.pop_back();
    }
    entries_.push_back({low, high, faces});
  }

  template <int Sign>
  void add_to(WindowTotals& window) const {
    for (const auto& [low, high, sums] : entries_) {
      if (high == no_rank) {
        window.add_cells(low, Sign > 0 ? sums : -sums);
      } else {
        window.add_faces(low, high, Sign > 0 ? sums : -sums);
      }
    }
  }

 private:
  struct Entry {
    Rank low;
    Rank high;  // For cells, no_rank.
    FocalSums sums;
  };

  std::vector<Entry> entries_;
};

// This and Circle name a window by the corner of its box. Rows must be started from the top down.
class Square {
 public:
  Square(const Surroundings& land, int64_t reach)
      : land_(land), last_(2 * reach), columns_(land.cols()), seams_(land.cols() - 1) {}

  void start_row(int64_t top, WindowTotals& window) {
    for (; end_row_ <= top + last_; ++end_row_) {
      if (end_row_ > last_) {
        move_down();
      } else {
        take_in_row();
      }
    }
    for (int64_t col = 0; col <= last_; ++col) columns_[col].add_to<1>(window);
    for (int64_t col = 0; col < last_; ++col) seams_[col].add_to<1>(window);
  }

  void step_to(int64_t left, int64_t /*top*/, WindowTotals& window) const {
    columns_[left - 1].add_to<-1>(window);
    seams_[left - 1].add_to<-1>(window);
    columns_[left + last_].add_to<1>(window);
    seams_[left + last_ - 1].add_to<1>(window);
  }

 private:
  void take_in_row() {
    for (int64_t col = 0; col < land_.cols(); ++col) {
      land_.cell<1>(col, end_row_, columns_[col]);
      if (end_row_ > 0) land_.south_face<1>(col, end_row_ - 1, columns_[col]);
      if (col > 0) land_.east_face<1>(col - 1, end_row_, seams_[col - 1]);
    }
  }

  // Where the row that enters is like the one that leaves, as in most columns, nothing changes.
  void move_down() {
    const int64_t entering = end_row_;
    const int64_t leaving = end_row_ - last_ - 1;
    bool did_west_change = false;
    for (int64_t col = 0; col < land_.cols(); ++col) {
      const bool changes = land_.differs(col, leaving, entering);
      if (changes) {
        land_.cell<-1>(col, leaving, columns_[col]);
        land_.cell<1>(col, entering, columns_[col]);
      }
      if (!land_.has_faces()) continue;
      if (changes || land_.differs(col, leaving + 1, entering - 1)) {
        land_.south_face<-1>(col, leaving, columns_[col]);
        land_.south_face<1>(col, entering - 1, columns_[col]);
      }
      if (col > 0 && (changes || did_west_change)) {
        land_.east_face<-1>(col - 1, leaving, seams_[col - 1]);
        land_.east_face<1>(col - 1, entering, seams_[col - 1]);
      }
      did_west_change = changes;
    }
  }

  const Surroundings& land_;
  int64_t last_;         // The window's last column and row.
  int64_t end_row_ = 0;  // The first row that the columns have not taken in yet.
  std::vector<Strip> columns_;
  std::vector<Strip> seams_;  // East of each column.
};

class Circle {
 public:
  Circle(const Surroundings& land, const FocalQuestion& asked)
      : land_(land), asked_(asked), reach_(asked.reach) {}

  void start_row(int64_t top, WindowTotals& window) {
    if (halves_.empty() || asked_.on_ground.ground != nullptr) {
      halves_ = asked_.half_widths(land_.first_row() + top + reach_);
    }
    for (int64_t y = 0; y <= 2 * reach_; ++y) {
      for (int64_t x = -halves_[y]; x <= halves_[y]; ++x) {
        land_.cell<1>(reach_ + x, top + y, window);
        if (x < halves_[y]) land_.east_face<1>(reach_ + x, top + y, window);
        if (y > 0 && std::abs(x) <= halves_[y - 1]) {
          land_.south_face<1>(reach_ + x, top + y - 1, window);
        }
      }
    }
  }

  void step_to(int64_t left, int64_t top, WindowTotals& window) const {
    const int64_t middle = left + reach_;
    for (int64_t y = 0; y <= 2 * reach_; ++y) {
      const int64_t half = halves_[y];
      if (half < 0) continue;
      land_.cell<-1>(middle - half - 1, top + y, window);
      land_.cell<1>(middle + half, top + y, window);
      land_.east_face<-1>(middle - half - 1, top + y, window);
      land_.east_face<1>(middle + half - 1, top + y, window);
      if (y == 0 || halves_[y - 1] < 0) continue;
      const int64_t shared = std::min(half, halves_[y - 1]);
      land_.south_face<-1>(middle - shared - 1, top + y - 1, window);
      land_.south_face<1>(middle + shared, top + y - 1, window);
    }
  }

 private:
  const Surroundings& land_;
  const FocalQuestion& asked_;
  int64_t reach_;
  std::vector<int64_t> halves_;
};

Result<FocalValues> sweep(auto&& shape, const Surroundings& land, WindowTotals& window,
                          const FocalQuestion& asked, const Rect& rect,
                          const TileProgress& progress) {
  const Shape windows = asked.windows_in(rect);
  FocalValues values;
  values.reserve(windows.cols * windows.rows);
  for (int64_t top = 0; top < rect.rows; top += asked.stride) {
    window.clear();
    shape.start_row(top, window);
    for (int64_t left = 0, reached = 0; left < rect.cols; left += asked.stride) {
      while (reached < left) shape.step_to(++reached, top, window);
      float& value = values.emplace_back(undefined);
      if (land.at(left + asked.reach, top + asked.reach) == no_rank) continue;
      const Landscape* landscape = window.landscape();
      if (landscape == nullptr) return too_many_classes_to_pair();
      value = asked.value_in(*landscape);
    }
    TRY(progress(windows.cols));
  }
  return values;
}

}  // namespace

Result<FocalValues> slide_counts(const Inputs& inputs, const FocalQuestion& asked, const Rect& rect,
                                 Cells near, const TileProgress& progress) {
  TRY_ASSIGN(std::vector<Code> codes, turn_into_ranks(near));
  const Surroundings land(std::move(near), inputs.map->info(), asked.counts);
  WindowTotals window(inputs, asked.counts, std::move(codes));
  return asked.is_circle ? sweep(Circle(land, asked), land, window, asked, rect, progress)
                         : sweep(Square(land, asked.reach), land, window, asked, rect, progress);
}

}  // namespace patchcensus
