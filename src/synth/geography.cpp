#include "synth/geography.h"

#include <algorithm>
#include <functional>
#include <queue>
#include <utility>

#include "synth/noise.h"

namespace patchcensus::synth {
namespace {

constexpr int64_t max_chart_points = 16'384;
constexpr int min_chart_level = 2;  // Leaves a tiny map some levels in which to grow patches.
constexpr int64_t sea_percent = 30;
constexpr int64_t city_percent_of_land = 4;
constexpr int64_t desert_percent_of_land = 10;
constexpr int64_t belt_percent_of_land = 28;  // Farmed, and as much again wooded.

using Ranked = std::pair<int64_t, int64_t>;  // A score, and the index that breaks ties.

Shape shape_at(Shape map, int level) {
  return {divide_up(map.cols, int64_t{1} << level), divide_up(map.rows, int64_t{1} << level)};
}

int chart_level(Shape map) {
  int level = min_chart_level;
  while (shape_at(map, level).cols * shape_at(map, level).rows > max_chart_points) ++level;
  return level;
}

// From 0 at either end to noise_peak midway.
int64_t arch(int64_t x, int64_t length) {
  return 4 * noise_peak * x * (length - 1 - x) / (length * length);
}

}  // namespace

Geography::Geography(Shape map, Dice dice)
    : level_(chart_level(map)),
      shape_(shape_at(map, level_)),
      zones_(shape_.cols * shape_.rows, zone_of(Land::typical)) {
  flood_sea(dice[0]);
  divide_land(dice);
}

// The chart has a further column and row, so that land can reach the map's edges.
Geography::Geography(Shape map, const std::function<bool(int64_t, int64_t)>& is_land, Dice dice)
    : level_(chart_level(map)),
      shape_{shape_at(map, level_).cols + 1, shape_at(map, level_).rows + 1} {
  for (int64_t y = 0; y < shape_.rows; ++y) {
    for (int64_t x = 0; x < shape_.cols; ++x) {
      zones_.push_back(is_land(x << level_, y << level_) ? zone_of(Land::typical) : sea_zone);
    }
  }
  divide_land(dice);
}

void Geography::divide_land(Dice dice) {
  const int64_t land = std::ranges::count(zones_, zone_of(Land::typical));
  const auto dryness = field(dice[1], 4);
  settle(Land::sparse, land * desert_percent_of_land / 100, dryness);

  // Towns are small and many, but gather in a few regions, away from the deserts.
  auto appeal = field(dice[2], 24);
  const auto regions = field(dice[3], 5);
  for (size_t i = 0; i < appeal.size(); ++i) appeal[i] += regions[i] - dryness[i] / 2;
  settle(Land::dense, land * city_percent_of_land / 100, appeal);

  auto fertility = field(dice[4], 10);
  settle(Land::farmed, land * belt_percent_of_land / 100, fertility);
  for (int64_t& value : fertility) value = -value;
  settle(Land::wooded, land * belt_percent_of_land / 100, fertility);
}

void Geography::fill(Plane& plane) const {
  const Rect rect = plane.rect();
  std::fill_n(plane.data(), rect.cell_count(), sea_zone);
  const Rect part = intersect(rect, {0, 0, shape_.cols, shape_.rows});
  for (int64_t row = part.row; row < part.end_row(); ++row) {
    for (int64_t col = part.col; col < part.end_col(); ++col) {
      *plane.at(col, row) = zones_[row * shape_.cols + col];
    }
  }
}

std::vector<int64_t> Geography::field(Dice dice, int64_t hills_across) const {
  const int64_t wavelength =
      std::max<int64_t>(2, std::max(shape_.cols, shape_.rows) / hills_across);
  std::vector<int64_t> heights;
  heights.reserve(zones_.size());
  for (int64_t y = 0; y < shape_.rows; ++y) {
    for (int64_t x = 0; x < shape_.cols; ++x) heights.push_back(hills(dice, x, y, wavelength));
  }
  return heights;
}

// The sea starts as the rim and takes the lowest point on its shore until it has its share.
void Geography::flood_sea(Dice dice) {
  const int64_t cols = shape_.cols;
  const int64_t rows = shape_.rows;
  const auto heights = field(dice, 6);
  std::priority_queue<Ranked, std::vector<Ranked>, std::greater<>> shore;
  int64_t sea_points = 0;
  const auto flood = [&](int64_t point) {
    if (std::exchange(zones_[point], sea_zone) == sea_zone) return;
    ++sea_points;
    for (const int64_t next : {point - cols, point - 1, point + 1, point + cols}) {
      if (next < 0 || next >= cols * rows) continue;
      const int64_t dome = arch(next % cols, cols) * arch(next / cols, rows);
      shore.emplace(heights[next] + 5 * dome / noise_peak, next);
    }
  };
  for (int64_t point = 0; point < cols * rows; ++point) {
    const int64_t x = point % cols;
    const int64_t y = point / cols;
    if (x == 0 || y == 0 || x == cols - 1 || y == rows - 1) flood(point);
  }
  while (sea_points * 100 < cols * rows * sea_percent) {
    const int64_t lowest = shore.top().second;
    shore.pop();
    flood(lowest);
  }
}

// Gives `land` the `count` points of typical land with the greatest appeal.
void Geography::settle(Land land, int64_t count, const std::vector<int64_t>& appeal) {
  std::vector<Ranked> sites;
  for (int64_t point = 0; point < std::ssize(zones_); ++point) {
    if (zones_[point] == zone_of(Land::typical)) sites.emplace_back(-appeal[point], point);
  }
  std::ranges::nth_element(sites, sites.begin() + count);
  for (int64_t i = 0; i < count; ++i) zones_[sites[i].second] = zone_of(land);
}

}  // namespace patchcensus::synth
