#include "grid/distortion.h"

#include <fmt/format.h>
#include <algorithm>
#include <cmath>

namespace patchcensus {
namespace {

uint16_t in_thousandths(double share) {
  return static_cast<uint16_t>(std::min<double>(std::round(1000 * share), UINT16_MAX));
}

bool exceeds(uint16_t thousandths, double share) {
  return thousandths > in_thousandths(share);
}

}  // namespace

Distortion Distortion::over(const std::vector<LocalScale>& scales) {
  double least_area = HUGE_VAL;
  double most_area = 0;
  double length = 0;
  for (const LocalScale& scale : scales) {
    if (!(scale.area > 0 && scale.length > 0 && std::isfinite(scale.area))) continue;
    least_area = std::min(least_area, scale.area);
    most_area = std::max(most_area, scale.area);
    length = std::max(length, std::abs(scale.length - 1));
  }
  if (most_area == 0) return {};
  const Distortion worst{in_thousandths(std::max(most_area - 1, 1 - least_area)),
                         in_thousandths(length), in_thousandths(most_area / least_area - 1)};
  return exceeds(std::max(worst.area, worst.length), negligible_distortion) ? worst : Distortion();
}

Sizes Distortion::spoils() const {
  const bool areas = exceeds(area, tolerated_distortion);
  return {areas, exceeds(length, tolerated_distortion),
          areas && exceeds(unevenness, tolerated_distortion)};
}

std::vector<LocalScale> scales_round(const Rect& part, Shape map,
                                     const std::vector<LocalScale>& scales) {
  constexpr int64_t steps = scales_per_side - 1;
  const auto span = [](int64_t first, int64_t end, int64_t cells) {
    const int64_t last_cell = std::max<int64_t>(cells - 1, 1);
    return std::pair(first * steps / last_cell, divide_up((end - 1) * steps, last_cell));
  };
  const auto [first_col, last_col] = span(part.col, part.end_col(), map.cols);
  const auto [first_row, last_row] = span(part.row, part.end_row(), map.rows);
  std::vector<LocalScale> near;
  for (int64_t row = first_row; row <= last_row; ++row) {
    for (int64_t col = first_col; col <= last_col; ++col) {
      near.push_back(scales.at(row * scales_per_side + col));
    }
  }
  return near;
}

std::string amounts_of(const Distortion& distortion, double least) {
  std::string text;
  for (const auto& [what, amount] :
       {std::pair("areas", distortion.area), {"lengths", distortion.length}}) {
    if (!exceeds(amount, least)) continue;
    text += fmt::format("{}{} by {} {:.1f}%", text.empty() ? "" : " and ", what,
                        amount == UINT16_MAX ? "over" : "up to", amount / 10.0);
  }
  return text;
}

}  // namespace patchcensus
