#include "synth/planet.h"

#include <algorithm>
#include <numeric>

#include "synth/continent.h"
#include "synth/noise.h"

namespace patchcensus::synth {
namespace {

constexpr Shape tile_grid{120, 48};
constexpr int64_t existing_tiles = 2651;
constexpr int64_t land_percent_of_tiles = 55;

// Heights are sampled twice along each side of a tile.
constexpr Shape relief{2 * tile_grid.cols, 2 * tile_grid.rows};

int64_t height_at(Dice dice, int64_t x, int64_t y) {
  constexpr int64_t wavelength = relief.cols / 10;
  int64_t height = hills(dice, x + relief.cols, y, wavelength);
  // In the far east, the hills turn into those that lie west of the first column.
  if (const int64_t into = x - (relief.cols - wavelength); into > 0) {
    height = ease(height, hills(dice, x, y, wavelength), into, wavelength);
  }
  // A dome on the antimeridian at 60 N, which is higher than any valley is deep.
  constexpr int64_t radius = 12;
  const int64_t dx = std::min(x, relief.cols - x);
  const int64_t dy = y - relief.rows / 6;
  return height + std::max<int64_t>(0, radius * radius - dx * dx - dy * dy) * 4 * noise_peak /
                      (radius * radius);
}

// Marks the `count` greatest.
std::vector<bool> greatest(const std::vector<int64_t>& values, int64_t count) {
  std::vector<size_t> order(values.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::nth_element(order, order.begin() + count, {},
                           [&](size_t i) { return std::pair(-values[i], i); });
  std::vector<bool> marks(values.size());
  for (int64_t i = 0; i < count; ++i) marks[order[i]] = true;
  return marks;
}

// A tile is ranked by the highest ground in it or near it, as coasts wander when they are refined.
std::vector<bool> choose_tiles(const std::vector<int64_t>& heights) {
  std::vector<int64_t> ranks;
  for (const Rect& tile : tiles_of({0, 0, relief.cols, relief.rows}, {2, 2})) {
    const Rect near = grown(tile, 1);
    int64_t highest = INT32_MIN;
    for (int64_t y = std::max<int64_t>(0, near.row); y < std::min(relief.rows, near.end_row());
         ++y) {
      for (int64_t x = near.col; x < near.end_col(); ++x) {
        highest = std::max(highest, heights[y * relief.cols + (x + relief.cols) % relief.cols]);
      }
    }
    ranks.push_back(highest);
  }
  // With a tile in the first row and in the last, a folder of the tiles spans the whole map.
  *std::max_element(ranks.begin(), ranks.begin() + tile_grid.cols) = INT32_MAX;
  *std::max_element(ranks.end() - tile_grid.cols, ranks.end()) = INT32_MAX;
  return greatest(ranks, existing_tiles);
}

// Where the size does not divide evenly, tiles differ by one cell. Some of a tiny map's are empty.
Rect tile_rect(Shape map, int64_t x, int64_t y) {
  const int64_t col = divide_up(x * map.cols, tile_grid.cols);
  const int64_t row = divide_up(y * map.rows, tile_grid.rows);
  return {col, row, divide_up((x + 1) * map.cols, tile_grid.cols) - col,
          divide_up((y + 1) * map.rows, tile_grid.rows) - row};
}

class Planet final : public Painter {
 public:
  Planet(Shape shape, std::vector<bool> exists, std::unique_ptr<Painter> ground)
      : shape_(shape), exists_(std::move(exists)), ground_(std::move(ground)) {}

  void paint(Cells& cells) const override {
    if (!is_gap(cells.rect())) ground_->paint(cells);
    for_each_gap(cells.rect(), [&](const Rect& gap) { cells.fill(gap, no_data_byte); });
  }

  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    if (is_gap(rect)) return no_data;
    return gap_cells(rect) == 0 ? ground_->uniform_code(rect) : std::nullopt;
  }

  [[nodiscard]] bool is_gap(const Rect& rect) const override {
    return gap_cells(rect) == rect.cell_count();
  }

 private:
  template <class Visit>
  void for_each_gap(const Rect& rect, Visit visit) const {
    const auto tile_x = [&](int64_t col) { return col * tile_grid.cols / shape_.cols; };
    const auto tile_y = [&](int64_t row) { return row * tile_grid.rows / shape_.rows; };
    for (int64_t y = tile_y(rect.row); y <= tile_y(rect.end_row() - 1); ++y) {
      for (int64_t x = tile_x(rect.col); x <= tile_x(rect.end_col() - 1); ++x) {
        if (!exists_[y * tile_grid.cols + x]) visit(intersect(rect, tile_rect(shape_, x, y)));
      }
    }
  }

  [[nodiscard]] uint64_t gap_cells(const Rect& rect) const {
    uint64_t cells = 0;
    for_each_gap(rect, [&](const Rect& gap) { cells += gap.cell_count(); });
    return cells;
  }

  Shape shape_;
  std::vector<bool> exists_;  // For each tile, in row-major order.
  std::unique_ptr<Painter> ground_;
};

}  // namespace

std::unique_ptr<Painter> make_planet(Shape shape, Dice dice) {
  std::vector<int64_t> heights;
  for (int64_t y = 0; y < relief.rows; ++y) {
    for (int64_t x = 0; x < relief.cols; ++x) heights.push_back(height_at(dice[4], x, y));
  }
  const auto land = greatest(heights, 4 * existing_tiles * land_percent_of_tiles / 100);
  const auto is_land = [&](int64_t col, int64_t row) -> bool {
    const int64_t y = std::min(row * relief.rows / shape.rows, relief.rows - 1);
    return land[y * relief.cols + col * relief.cols / shape.cols % relief.cols];
  };
  return std::make_unique<Planet>(shape, choose_tiles(heights),
                                  make_continents(Geography(shape, is_land, dice[0]), shape, dice));
}

MapInfo describe_planet(Shape shape) {
  constexpr double top_deg = 84;
  const double col_step_deg = 360 / static_cast<double>(shape.cols);
  const double row_step_deg = -144 / static_cast<double>(shape.rows);
  return describe_map_in_degrees(shape, {-180, col_step_deg, 0, top_deg, 0, row_step_deg});
}

std::vector<Rect> planet_tiles(Shape shape) {
  std::vector<Rect> tiles;
  for (int64_t y = 0; y < tile_grid.rows; ++y) {
    for (int64_t x = 0; x < tile_grid.cols; ++x) tiles.push_back(tile_rect(shape, x, y));
  }
  std::erase_if(tiles, [](const Rect& tile) { return tile.empty(); });
  return tiles;
}

}  // namespace patchcensus::synth
