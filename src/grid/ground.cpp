#include "grid/ground.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <map>
#include <tuple>
#include <utility>

#include "grid/trigonometry.h"

namespace patchcensus {
namespace {

// 128 MiB, or 5.6 million rows. The whole earth at 10 m has 2 million.
constexpr int64_t most_bands_kept = 5'450;
std::atomic<int64_t> bands_kept = 0;
std::atomic<uint64_t> grounds_made = 0;

struct SpacedGrid : LonLatGrid {
  RowSpacing spacing;
};

// The ellipsoid's two radii of curvature at one latitude, the second times its cosine.
struct Radii {
  double meridian_m = 0;
  double parallel_m = 0;
};

Radii radii_at(const LonLatGrid& grid, double latitude_deg) {
  const double e2 = grid.flattening * (2 - grid.flattening);
  const double cosine = cosine_of(latitude_deg);
  const double w2 = 1 - e2 * (1 - cosine * cosine);
  const double normal_m = grid.radius_m / std::sqrt(w2);
  return {normal_m * (1 - e2) / w2, normal_m * cosine};
}

// A grid whose cells are centred on a pole reaches half a cell beyond it.
double latitude_of(const SpacedGrid& grid, int64_t line) {
  return latitude_on_cylinder(
      grid.spacing, grid.top_deg + static_cast<double>(line) * grid.row_step_deg, grid.flattening);
}

struct Strip {
  double area_m2 = 0;
  double height_m = 0;
};

// One column between two lines, by three-point Gaussian quadrature. The closed formula would take
// the difference of two nearly equal numbers, and keep four digits of a 10 m cell at the pole.
Strip strip_between(const LonLatGrid& grid, double from, double to) {
  const double span = to - from;
  const int steps = 1 + static_cast<int>(std::abs(span) / 2);
  const double offset = std::sqrt(0.15);
  Strip strip;
  for (int step = 0; step < steps; ++step) {
    for (const auto& [at, weight] :
         {std::pair{0.5 - offset, 5.0}, {0.5, 8.0}, {0.5 + offset, 5.0}}) {
      const Radii radii = radii_at(grid, from + span * (step + at) / steps);
      const double height_m =
          radii.meridian_m * std::abs(span) * radians_per_degree * weight / (18 * steps);
      strip.height_m += height_m;
      strip.area_m2 += height_m * radii.parallel_m * grid.col_step_deg * radians_per_degree;
    }
  }
  return strip;
}

// `least` and `most` are what one cell of the map can add to a sum.
double unit_for(double least, double most, Shape shape) {
  const double cells = static_cast<double>(shape.cols) * static_cast<double>(shape.rows);
  return std::max({least * 0x1p-28, most * most_narrow_cells / 9e18, most * cells * 0x1p-93});
}

Strip cell_of(const SpacedGrid& grid, int64_t row) {
  return strip_between(grid, latitude_of(grid, row), latitude_of(grid, row + 1));
}

// Of unevenly spaced rows, the lowest and the highest lie at an end or where the heights turn. They
// change slowly there, so some samples and a margin will do.
std::pair<double, double> range_of_heights_m(const SpacedGrid& grid, Shape shape) {
  if (grid.spacing == RowSpacing::even) {
    const double height_m =
        std::abs(grid.row_step_deg) * radians_per_degree * radii_at(grid, 90).meridian_m;
    return {height_m, height_m};
  }
  constexpr int64_t steps = 64;
  double least_m = HUGE_VAL;
  double most_m = 0;
  for (int64_t step = 0; step <= steps; ++step) {
    const double height_m = cell_of(grid, (shape.rows - 1) * step / steps).height_m;
    least_m = std::min(least_m, height_m);
    most_m = std::max(most_m, height_m);
  }
  return {least_m, 2 * most_m};
}

GroundUnits units_for(const SpacedGrid& grid, Shape shape) {
  double least_m2 = std::min(cell_of(grid, 0).area_m2, cell_of(grid, shape.rows - 1).area_m2);
  if (grid.spacing != RowSpacing::even) least_m2 /= 2;  // Equal areas differ by their rounding.
  const auto [south_deg, north_deg] =
      std::minmax({latitude_of(grid, 0), latitude_of(grid, shape.rows)});
  const Radii widest = radii_at(grid, std::clamp(0.0, south_deg, north_deg));

  // No cell is higher or wider than this.
  const auto [low_m, height_m] = range_of_heights_m(grid, shape);
  const double width_m = grid.col_step_deg * radians_per_degree * widest.parallel_m;
  const double around_m = 2 * (height_m + width_m);
  GroundUnits units{unit_for(least_m2, height_m * width_m, shape),
                    unit_for(std::min(low_m, least_m2 / height_m), around_m, shape)};
  units.most_length_per_area =
      (around_m / units.length_m + 4) / std::max(1.0, least_m2 / units.area_m2 - 1);
  return units;
}

uint64_t in_units(double size, double unit, uint64_t least) {
  return std::max(least, static_cast<uint64_t>(std::round(size / unit)));
}

}  // namespace

std::shared_ptr<const Ground> Ground::create(const LonLatGrid& grid, Shape shape,
                                             RowSpacing spacing) {
  const SpacedGrid spaced{grid, spacing};
  const auto is_step = [](double degrees) { return degrees >= 1e-9 && degrees <= 360; };
  const auto is_on_globe = [&](int64_t row) {
    // Mercator's rows shrink towards a pole, to a thousandth within 7 km of it.
    const double least_share = spacing == RowSpacing::even ? 0.25 : 1e-3;
    return std::abs(latitude_of(spaced, row + 1) - latitude_of(spaced, row)) >=
           std::abs(grid.row_step_deg) * least_share;
  };
  if (grid.radius_m >= 1 && grid.radius_m <= 1e9 && grid.flattening >= 0 &&
      grid.flattening <= 0.1 && is_step(std::abs(grid.row_step_deg)) &&
      is_step(grid.col_step_deg) && shape.cols > 0 && shape.rows > 0 && is_on_globe(0) &&
      is_on_globe(shape.rows - 1)) {
    // The years of a series share one. Each with its own, they would pass `most_bands_kept`.
    const std::tuple key(grid.radius_m, grid.flattening, grid.top_deg, std::signbit(grid.top_deg),
                         grid.row_step_deg, grid.col_step_deg, shape.cols, shape.rows, spacing);
    static auto* const alive =
        new std::map<std::decay_t<decltype(key)>, std::weak_ptr<const Ground>>;
    static std::mutex mutex;
    const std::lock_guard lock(mutex);
    if (auto same = (*alive)[key].lock()) return same;
    std::erase_if(*alive, [](const auto& each) { return each.second.expired(); });
    std::shared_ptr<const Ground> ground(new Ground(grid, shape, spacing));
    (*alive)[key] = ground;
    return ground;
  }
  return nullptr;
}

Ground::Ground(const LonLatGrid& grid, Shape shape, RowSpacing spacing)
    : id_(++grounds_made),
      grid_(grid),
      spacing_(spacing),
      rows_(shape.rows),
      units_(units_for({grid, spacing}, shape)),
      bands_(shape.rows / band_rows + 1) {}

Ground::~Ground() {
  for (const Band& band : bands_) {
    if (band.lines) --bands_kept;
  }
}

void Ground::weigh(int64_t band, Lines& lines) const {
  const SpacedGrid spaced{grid_, spacing_};
  double bottom_deg = latitude_of(spaced, band * band_rows);
  for (int64_t i = 0, row = band * band_rows; i < band_rows; ++i, ++row) {
    const double top_deg = std::exchange(bottom_deg, latitude_of(spaced, row + 1));
    const double radius_m = radii_at(grid_, top_deg).parallel_m;
    lines[i].width =
        in_units(radius_m * grid_.col_step_deg * radians_per_degree, units_.length_m, 0);
    const Strip cell = strip_between(grid_, top_deg, bottom_deg);
    lines[i + 1].area_above = lines[i].area_above + in_units(cell.area_m2, units_.area_m2, 1);
    lines[i + 1].height_above = lines[i].height_above + in_units(cell.height_m, units_.length_m, 1);
  }
}

const Ground::Lines& Ground::weighed_by_this_thread(int64_t band) const {
  struct Recent {
    uint64_t ground = 0;
    int64_t band = 0;
    Lines lines;
  };
  // Enough for the rows of a task, in 1.5 MB.
  thread_local std::array<std::unique_ptr<Recent>, 64> recent;
  auto& kept = recent[static_cast<size_t>(band) % recent.size()];
  if (!kept) kept = std::make_unique<Recent>();
  if (kept->ground != id_ || kept->band != band) {
    weigh(band, kept->lines);
    kept->ground = id_;
    kept->band = band;
  }
  return kept->lines;
}

const Ground::Band& Ground::weighed_band(int64_t band) const {
  Band& found = bands_[band];
  std::call_once(found.weighed, [&] {
    if (bands_kept < most_bands_kept) {
      found.lines = std::make_unique<Lines>();
      ++bands_kept;
      weigh(band, *found.lines);
    }
    found.end = (found.lines ? *found.lines : weighed_by_this_thread(band)).back();
  });
  return found;
}

const Ground::Line* Ground::band_of(int64_t line) const {
  // Nearly every call is for the band of the one before, and std::call_once is slow.
  thread_local std::tuple<uint64_t, int64_t, const Line*> last;
  if (const auto [id, number, lines] = last; id == id_ && number == line / band_rows) return lines;
  const Band& band = weighed_band(line / band_rows);
  if (band.lines) last = {id_, line / band_rows, band.lines->data()};
  return (band.lines ? *band.lines : weighed_by_this_thread(line / band_rows)).data();
}

Uint128 Ground::sum_over(int64_t row, int64_t rows, uint64_t Line::* field) const {
  Uint128 sum = 0;
  while (rows > 0) {
    const int64_t taken = std::min(rows, band_rows - row % band_rows);
    if (taken == band_rows) {
      sum += weighed_band(row / band_rows).end.*field;
    } else {
      const Line* const first = band_of(row) + row % band_rows;
      sum += first[taken].*field - first->*field;
    }
    row += taken;
    rows -= taken;
  }
  return sum;
}

}  // namespace patchcensus
