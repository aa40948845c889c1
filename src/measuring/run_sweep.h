// Finds the runs of different patches that lie close together, with no index.
//
// It takes a band of rows together with those within reach below it, sorts their runs from west to
// east, and compares each run with those that start next. That is one long loop for each run. A
// short one for each row within reach cost half as much again, in mispredicted branches.
#pragma once

#include "measuring/run_tree.h"

namespace patchcensus {

// Runs in buckets of equal width, by their first columns. There is about one bucket for each run.
class RunsByColumn {
 public:
  // Requires: there are some.
  void sort(std::span<const LabelledRun> unsorted);

  // A place after that of every run that starts west of `col`. Requires: some run does.
  [[nodiscard]] uint32_t after_those_west_of(int64_t col) const {
    return ends_[std::min<size_t>(bucket_of(col - 1), ends_.size() - 1)];
  }

  LabelledRuns runs;

 private:
  [[nodiscard]] size_t bucket_of(int64_t col) const { return (col - west_) >> width_bits_; }

  int64_t west_ = 0;
  int width_bits_ = 0;
  std::vector<uint32_t> ends_;
};

// Calls visit(a, b) for every such pair within that distance, unless the way between them crosses
// the antimeridian, and for some that are a little farther apart.
// Requires: the runs are in row-major order.
void sweep_close_runs(const LabelledRuns& runs, const Ruler& ruler, double squared, auto visit) {
  const auto first_from = [&](int64_t row) {
    return std::ranges::lower_bound(runs, row, {}, &CellRun::row);
  };
  RunsByColumn band;
  std::vector<uint32_t> close;
  for (auto top = runs.begin(); top != runs.end();) {
    const int64_t rows = top->row - ruler.reach({0, top->row, 1, 1}, squared).row;
    const int64_t end_row = top->row + rows + 1;
    const int64_t cols = -ruler.reach({0, top->row, 1, rows + 1}, squared).col;
    band.sort({top, first_from(end_row + rows)});
    close.resize(band.runs.size());
    for (uint32_t i = 0; i < band.runs.size(); ++i) {
      const LabelledRun a = band.runs[i];
      // Two runs below the band are left to the next one.
      const int64_t first_row = a.row - rows;
      const uint64_t row_count = (a.row < end_row ? a.row + rows + 1 : end_row) - first_row;
      size_t count = 0;
      for (uint32_t j = i + 1, end = band.after_those_west_of(a.end_col + cols); j < end; ++j) {
        const LabelledRun& b = band.runs[j];
        close[count] = j;
        count +=
            int{b.entry != a.entry} & int{static_cast<uint64_t>(b.row - first_row) < row_count};
      }
      for (const uint32_t j : std::span(close).first(count)) visit(a, band.runs[j]);
    }
    top = first_from(end_row);
  }
}

}  // namespace patchcensus
