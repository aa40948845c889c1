// A metric of the window around each cell.
//
// Many metrics follow from the window's cells of each class, and its faces between each two. Those
// counts are integers, and are kept up to date as the window slides (sliding.cpp). The others need
// the patches as the window cuts them (patches.cpp). The formula is always the census's own.
#pragma once

#include "analyses/tile_pass.h"
#include "metrics/catalogue.h"

namespace patchcensus {

// What a metric looks at. Of the first three, each includes those before it.
enum class Counts { cells, edges, pairs_of_classes, patches };

// A class's place among those near the tile, in the order of their codes.
using Rank = uint8_t;
inline constexpr Rank no_rank = 255;  // For no-data.

// Returns the code of each rank.
[[nodiscard]] Result<std::vector<Code>> turn_into_ranks(Cells& cells);

// For Counts::pairs_of_classes, whose time grows with the square of a window's classes.
inline constexpr size_t max_paired_classes = 48;
[[nodiscard]] tl::unexpected<Error> too_many_classes_to_pair();

struct FocalQuestion {
  const Metric* metric = nullptr;
  Counts counts = Counts::cells;
  std::optional<Code> code;  // Of the class. Without one, the metric is the landscape's.
  int64_t reach = 0;         // From the window's middle to its rim.
  bool is_circle = false;
  GroundCircle on_ground;  // If it has a radius, it is the circle, and `reach` the most it spans.
  int64_t stride = 1;      // From one window's middle to the next.

  [[nodiscard]] int64_t side() const { return 2 * reach + 1; }

  // Whether windows side by side share the work of finding their patches.
  [[nodiscard]] bool shares_patches() const { return !is_circle && !metric->median_of; }

  // How many windows there are across and down, if the first one's middle is the corner of `rect`.
  [[nodiscard]] Shape windows_in(const Rect& rect) const {
    return {divide_up(rect.cols, stride), divide_up(rect.rows, stride)};
  }

  // For each row of a window whose middle lies in `row` of the map, how far it reaches from the
  // middle, or -1 if it has no cell there.
  [[nodiscard]] std::vector<int64_t> half_widths(int64_t row) const;

  // Whether that window holds the cell that lies so far from its middle.
  [[nodiscard]] bool holds(int64_t row, int64_t cols, int64_t rows) const {
    if (on_ground.radius_m > 0) {
      return std::max(std::abs(cols), std::abs(rows)) <= reach && on_ground.holds(row, cols, rows);
    }
    return is_circle ? cols * cols + rows * rows <= reach * reach
                     : std::max(std::abs(cols), std::abs(rows)) <= reach;
  }

  // NaN if it is undefined. As in a result by region, an absent class has amounts of 0.
  [[nodiscard]] float value_in(const Landscape& window) const;
};

// Each of these gives the values of the windows in `rect`, row by row. `near` is what
// read_surroundings gives for it, and `progress` counts windows. The last is for `verify`.
using FocalValues = std::vector<float>;
[[nodiscard]] Result<FocalValues> slide_counts(const Inputs& inputs, const FocalQuestion& asked,
                                               const Rect& rect, Cells near,
                                               const TileProgress& progress);
[[nodiscard]] Result<FocalValues> slide_patches(const Inputs& inputs, const FocalQuestion& asked,
                                                const Rect& rect, Cells near,
                                                const TileProgress& progress);
[[nodiscard]] Result<FocalValues> count_plainly(const Inputs& inputs, const FocalQuestion& asked,
                                                const Rect& rect);

}  // namespace patchcensus
