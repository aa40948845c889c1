#include "grid/window_distortion.h"

#include <algorithm>

namespace patchcensus {
namespace {

constexpr int64_t steps = scales_per_side - 1;

// The scale before a cell along one axis, and how far the cell lies from that to the next.
std::pair<int64_t, double> place_among_scales(int64_t cell, int64_t cells) {
  const double place =
      static_cast<double>(cell * steps) / static_cast<double>(std::max<int64_t>(cells - 1, 1));
  const int64_t before = std::min(static_cast<int64_t>(place), steps - 1);
  return {before, place - static_cast<double>(before)};
}

// The logarithm of a map's scale of areas. One that is just off the Earth continues the lines of
// scales that lead to it, so that the cells up to the Earth's edge lie between four.
double log_area_scale(const MapInfo& map, int64_t col, int64_t row) {
  const auto stated = [&](int64_t x, int64_t y) -> double {
    if (std::min(x, y) < 0 || std::max(x, y) > steps) return NAN;
    return std::log(map.scales.at(y * scales_per_side + x).area);
  };
  if (const double own = stated(col, row); std::isfinite(own)) return own;
  double sum = 0;
  int lines = 0;
  for (const int64_t y : {-1, 0, 1}) {
    for (const int64_t x : {-1, 0, 1}) {
      const auto away = [&](int64_t by) { return stated(col + by * x, row + by * y); };
      const double on_a_parabola = 3 * away(1) - 3 * away(2) + away(3);
      if (!std::isfinite(on_a_parabola)) continue;
      sum += on_a_parabola;
      ++lines;
    }
  }
  return lines > 0 ? sum / lines : NAN;
}

// Between the four scales round the cell. NaN far off the Earth.
double area_scale_at(const MapInfo& map, int64_t col, int64_t row) {
  const auto [left, across] = place_among_scales(col, map.shape.cols);
  const auto [top, down] = place_among_scales(row, map.shape.rows);
  double sum = 0;
  for (const int64_t y : {0, 1}) {
    for (const int64_t x : {0, 1}) {
      const double weight = (x == 0 ? 1 - across : across) * (y == 0 ? 1 - down : down);
      sum += weight * log_area_scale(map, left + x, top + y);
    }
  }
  return std::exp(sum);
}

uint16_t unevenness_in(const Rect& window, const MapInfo& map) {
  constexpr int64_t parts = 4;
  std::vector<LocalScale> scales;
  scales.reserve((parts + 1) * (parts + 1));
  for (int64_t y = 0; y <= parts; ++y) {
    for (int64_t x = 0; x <= parts; ++x) {
      scales.push_back({.area = area_scale_at(map, window.col + (window.cols - 1) * x / parts,
                                              window.row + (window.rows - 1) * y / parts)});
    }
  }
  return Distortion::over(scales).unevenness;
}

}  // namespace

std::vector<int64_t> middles_to_try(int64_t first, int64_t last, int64_t reach, int64_t cells) {
  first = std::clamp(reach, first, last);
  last = std::clamp(cells - 1 - reach, first, last);
  std::vector<int64_t> middles{first};
  for (int64_t step = 1; step <= steps; ++step) {
    const int64_t middle = first + (last - first) * step / steps;
    if (middle != middles.back()) middles.push_back(middle);
  }
  return middles;
}

Distortion distortion_of_windows(const MapInfo& map, const Rect& middles, int64_t reach) {
  const auto seen_from = [&](const Rect& cells) {
    return intersect(grown(cells, reach), map.rect());
  };
  Distortion worst = Distortion::over(scales_round(seen_from(middles), map.shape, map.scales));
  worst.unevenness = 0;
  const auto cols = middles_to_try(middles.col, middles.end_col() - 1, reach, map.shape.cols);
  for (const int64_t row :
       middles_to_try(middles.row, middles.end_row() - 1, reach, map.shape.rows)) {
    for (const int64_t col : cols) {
      worst.unevenness =
          std::max(worst.unevenness, unevenness_in(seen_from({col, row, 1, 1}), map));
    }
  }
  return worst;
}

}  // namespace patchcensus
