// A metric of the window around each cell, for the metrics that need no patches.
//
// Such a metric follows from the window's cells of each class, and its faces between each two.
// Those counts are integers, and are kept up to date as the window slides. The formula is the
// census's own.
#pragma once

#include "analyses/analysis.h"
#include "metrics/catalogue.h"

namespace patchcensus {

// What a metric looks at. Each includes those before it.
enum class Counts { cells, edges, pairs_of_classes };

// For Counts::pairs_of_classes, whose time grows with the square of a window's classes.
inline constexpr size_t max_paired_classes = 48;
[[nodiscard]] tl::unexpected<Error> too_many_classes_to_pair();

struct FocalQuestion {
  const Metric* metric = nullptr;
  Counts counts = Counts::cells;
  std::optional<Code> code;  // Of the class. Without one, the metric is the landscape's.
  int64_t reach = 0;         // From the window's middle to its rim.
  bool is_circle = false;

  // Whether the window holds the cell that lies so far from its middle.
  [[nodiscard]] bool holds(int64_t cols, int64_t rows) const {
    return is_circle ? cols * cols + rows * rows <= reach * reach
                     : std::max(std::abs(cols), std::abs(rows)) <= reach;
  }

  // NaN if it is undefined. As in a result by region, an absent class has amounts of 0.
  [[nodiscard]] float value_in(const Landscape& window) const;
};

// Both give the map of `rect`. The second counts each window afresh.
[[nodiscard]] Result<Canvas<float>> slide_over(const Inputs& inputs, const FocalQuestion& asked,
                                               const Rect& rect);
[[nodiscard]] Result<Canvas<float>> count_plainly(const Inputs& inputs, const FocalQuestion& asked,
                                                  const Rect& rect);

}  // namespace patchcensus
