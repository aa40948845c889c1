// The circles (grid/ground_circle.h) round the cells of a map, cut off at some columns and rows.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "grid/ruler.h"

namespace patchcensus {

class CircleRows {
 public:
  CircleRows(const GroundCircle& circle, int64_t reach);

  // For each row from `reach` above `row` to `reach` below it, how many columns the circle reaches
  // to either side, or -1 if it has no cell there. Valid until the next call.
  [[nodiscard]] std::span<const int64_t> half_widths(int64_t row);

 private:
  GroundCircle circle_;
  std::vector<int64_t> halves_;

  // Only with a ground.
  std::optional<Ruler> ruler_;
  double squared_radius_ = 0;
  std::vector<double> alongs_;  // Ruler::along, from 0 columns to the most that there may be.
  std::vector<Ruler::Rows> between_;
};

}  // namespace patchcensus
