// The bounds of journal/exact-sums.md, on a planet at 10 m.
#include <gtest/gtest.h>

#include "grid/map_info.h"
#include "metrics/totals_bytes.h"

namespace patchcensus {
namespace {

constexpr Shape planet{4'320'000, 2'160'000};
constexpr uint64_t planet_cells = planet.cols * planet.rows;

MapInfo planet_in_degrees() {
  MapInfo map{.shape = planet};
  map.lay_on({6'378'137, 1 / 298.257223563, 90, -1.0 / 12'000, 1.0 / 12'000});
  return map;
}

void expect_close(double found, double expected) {
  EXPECT_NEAR(found, expected, 1e-12 * std::abs(expected));
}

// A sum that had overflowed would be far from the same sum in doubles.
void expect_no_overflow(const PatchSize& size, uint64_t times, const CellSize& cell) {
  const SizeMetrics metrics(cell, planet_cells);
  const SizeValues one = metrics.measure(size);
  ClassTotals totals;
  totals.add(size, times, metrics);
  const auto count = static_cast<double>(times);
  for (size_t metric = 0; metric < patch_metric_count; ++metric) {
    const auto value = static_cast<double>(one.values[metric]);
    const Spread& spread = totals.spreads[metric];
    EXPECT_TRUE(value > 0 || metric == frac) << metric;  // A tiny cell has a negative FRAC.
    expect_close(static_cast<double>(spread.sum), count * value);
    expect_close(to_double(spread.squares), count * value * value);
    expect_close(to_double(spread.area_weighted_sum),
                 count * value * static_cast<double>(one.values[area]));
  }
  expect_close(to_double(totals.faces_by_root_area),
               count * static_cast<double>(size.perimeter_faces) *
                   std::sqrt(static_cast<double>(size.area_cells)) * 0x1p40);
  expect_close(to_double(totals.ln_products),
               count * static_cast<double>(one.ln_area) * static_cast<double>(one.ln_perimeter));
}

// Each cell has all four faces on its perimeter, as on a checkerboard.
TEST(PlanetSums, HoldOnePatchOfAllCellsAndAPatchForEachCell) {
  const MapInfo map = planet_in_degrees();
  for (const uint64_t cells : {uint64_t{1}, uint64_t{1} << 21, planet_cells}) {
    const uint64_t times = planet_cells / cells;
    expect_no_overflow({cells, 4 * cells}, times, {10, 10});
    expect_no_overflow({cells, 4 * cells, 2 * cells}, times, {10, 30});
    for (const int64_t row : {int64_t{0}, planet.rows / 2}) {
      const Ground& ground = *map.ground;
      const Uint128 around = 2 * ground.height(row) + ground.width(row) + ground.width(row + 1);
      expect_no_overflow(
          {cells, 4 * cells, 2 * cells, Uint128{ground.area(row)} * cells, around * cells}, times,
          map.cell);
    }
  }
}

// Half of the patches have the largest prox that is not null, and half have a value just under
// those that count as huge.
TEST(PlanetSums, HoldTheLargestValuesOfAMeasureAndSurviveTheirBytes) {
  const Uint128 size = planet_in_degrees().ground->area(planet.rows / 2);
  MeasureTotals measured{.patches = 2, .size = 2 * size};
  measured.spread.add(least_huge_value - 1, 1, size);
  add_huge(Int128{1} << 117, size, measured.huge);
  for (int i = 0; i < 43; ++i) measured += MeasureTotals(measured);

  const Moments moments = moments_of(measured.patches, measured.spread, measured.huge);
  expect_close(moments.sum, 0x1p43 * 0x1p117);
  expect_close(moments.area_weighted_sum, 0x1p43 * 0x1p117 * static_cast<double>(size));
  expect_close(std::sqrt(moments.scaled_variance) / 0x1p44, 0x1p116);

  const Rect all{0, 0, planet.cols, planet.rows};
  const Totals totals{.measured = {{{1, 0}, measured}}};
  Writer out;
  write(out, totals, all);
  const std::string bytes = out.take();
  Reader in(bytes);
  EXPECT_EQ(read_totals(in, all), totals);
  EXPECT_TRUE(in.finished());
}

}  // namespace
}  // namespace patchcensus
