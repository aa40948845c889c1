// The twin for `verify`. It follows the definitions in morphology.h, and knows no tiles or keys.
#include "analyses/morphology/morphology.h"
#include "analyses/moving_window.h"

namespace patchcensus::morphology {
namespace {

// A cell is its number in row-major order within the landscape.
using Cell = int64_t;
constexpr Cell beyond = -1;

struct Step {
  int64_t cols = 0;
  int64_t rows = 0;
};

std::vector<Step> steps_of(Connectivity rule) {
  std::vector<Step> steps{{0, -1}, {-1, 0}, {1, 0}, {0, 1}};
  if (rule == Connectivity::eight) steps.insert(steps.end(), {{-1, -1}, {1, -1}, {-1, 1}, {1, 1}});
  return steps;
}

class PlainMap {
 public:
  PlainMap(const Frame& frame, const MorphologyQuestion& asked, std::vector<uint8_t>& classes)
      : frame_(frame), classes_(classes) {
    for (int64_t rows = -asked.edge_width; rows <= asked.edge_width; ++rows) {
      for (int64_t cols = -asked.edge_width; cols <= asked.edge_width; ++cols) {
        if (asked.reaches(cols, rows)) disc_.push_back({cols, rows});
      }
    }
  }

  void classify(Sums& sums) {
    for (Cell cell = 0; cell < std::ssize(classes_); ++cell) {
      if (classes_[cell] == margin && !reaches(cell, background)) classes_[cell] = core;
    }
    for (Cell cell = 0; cell < std::ssize(classes_); ++cell) {
      if (classes_[cell] == margin && reaches(cell, core)) classes_[cell] = edge;
    }
    const auto cores = flood(
        frame_.rule, [](uint8_t value) { return value == core; },
        [&](const auto& /*cells*/, const auto& /*names*/) { ++sums.cores; });
    flood(
        opposite_of(frame_.rule), [](uint8_t value) { return value != core; },
        [&](const auto& cells, const auto& gaps) { classify_gap(cells, gaps, cores); });
    flood(
        frame_.rule,
        [](uint8_t value) {
          return value != background && value != core_opening && value != missing;
        },
        [&](const auto& cells, const auto& /*names*/) {
          if (std::ranges::any_of(cells, [&](Cell cell) { return classes_[cell] == core; })) return;
          for (const Cell cell : cells) classes_[cell] = islet;
          ++sums.islets;
        });
  }

 private:
  [[nodiscard]] Cell moved(Cell cell, Step step) const {
    const Rect& bounds = frame_.bounds;
    int64_t col = cell % bounds.cols + step.cols;
    const int64_t row = cell / bounds.cols + step.rows;
    if (frame_.wraps) col = (col % bounds.cols + bounds.cols) % bounds.cols;
    const bool is_inside = col >= 0 && col < bounds.cols && row >= 0 && row < bounds.rows;
    return is_inside ? row * bounds.cols + col : beyond;
  }

  [[nodiscard]] bool any_step(Cell cell, const std::vector<Step>& steps, const auto& test) const {
    return std::ranges::any_of(steps, [&](Step step) {
      const Cell other = moved(cell, step);
      return other != beyond && test(other);
    });
  }

  [[nodiscard]] bool reaches(Cell cell, Class value) const {
    return any_step(cell, disc_, [&](Cell other) { return classes_[other] == value; });
  }

  // Finds the connected sets of cells whose class `belongs`, and returns for each cell the first
  // cell of its set. It calls `use` with each set's cells, and with that list as far as it is
  // known.
  std::vector<Cell> flood(Connectivity rule, const auto& belongs, const auto& use) const {
    const std::vector<Step> steps = steps_of(rule);
    std::vector<Cell> names(classes_.size(), beyond);
    for (Cell first = 0; first < std::ssize(classes_); ++first) {
      if (names[first] != beyond || !belongs(classes_[first])) continue;
      std::vector<Cell> cells{names[first] = first};
      for (size_t i = 0; i < cells.size(); ++i) {
        for (const Step step : steps) {
          const Cell next = moved(cells[i], step);
          if (next == beyond || names[next] != beyond || !belongs(classes_[next])) continue;
          names[next] = first;
          cells.push_back(next);
        }
      }
      use(cells, names);
    }
    return names;
  }

  void classify_gap(const std::vector<Cell>& cells, const std::vector<Cell>& gaps,
                    const std::vector<Cell>& cores) {
    for (const Cell cell : cells) {
      if (std::ranges::any_of(faces_, [&](Step step) { return moved(cell, step) == beyond; }))
        return;
    }
    const Cell hole = cells.front();
    const Cell around = cores[moved(hole, {0, -1})];
    const auto is_rim_of_inner_core = [&](Cell cell) {
      return cores[cell] != beyond && cores[cell] != around &&
             any_step(cell, faces_, [&](Cell other) { return gaps[other] == hole; });
    };
    for (const Cell cell : cells) {
      uint8_t& value = classes_[cell];
      if (value == background) value = core_opening;
      if (value == edge && !any_step(cell, disc_, is_rim_of_inner_core)) value = perforation;
    }
  }

  const Frame& frame_;
  std::vector<uint8_t>& classes_;
  std::vector<Step> disc_;
  std::vector<Step> faces_ = steps_of(Connectivity::four);
};

}  // namespace

Result<Canvas<uint8_t>> classify_plainly(const Inputs& inputs, const MorphologyQuestion& asked,
                                         Sums& sums) {
  const Frame frame = inputs.frame();
  const Rect& bounds = frame.bounds;
  TRY_ASSIGN(const PlainRows rows, PlainRows::around(inputs, bounds, 0));
  Canvas<uint8_t> canvas{bounds};
  for (int64_t row = bounds.row; row < bounds.end_row(); ++row) {
    for (int64_t col = bounds.col; col < bounds.end_col(); ++col) {
      canvas.values.push_back(asked.first_class_of(rows.code_at(col, row)));
    }
  }
  PlainMap(frame, asked, canvas.values).classify(sums);
  for (Cell cell = 0; cell < std::ssize(canvas.values); ++cell) {
    sums.add_cells(Class{canvas.values[cell]}, 1,
                   cell_size_in(inputs.map->info(), bounds.row + cell / bounds.cols));
  }
  return canvas;
}

}  // namespace patchcensus::morphology
