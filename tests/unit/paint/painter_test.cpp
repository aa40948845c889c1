#include <gmock/gmock.h>

#include "analyses/census/census_workload.h"
#include "census/run_reference.h"
#include "support/drawn_map.h"
#include "support/label_cells.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

using ::testing::ElementsAre;

// Blocks far smaller than a TIFF allows make a deep tree of a small map.
LabelCells painted(const CellSource& map, const Job& job, int64_t block_side) {
  const RasterLayout layout = label_layout(job, map.info(), block_side);
  LabelCells cells(layout);
  const auto keep = [&](const RasterFragment& fragment) {
    cells.add(fragment);
    return Result<>();
  };
  const auto label = [&](const Patch& patch) { return label_of(patch, job, map.info()); };
  EXPECT_TRUE(paint_rect(map, job, layout, layout.bounds, {}, label, {keep}));
  return cells;
}

Job random_job(Shape map, std::mt19937_64& dice) {
  const auto below = [&](int64_t limit) { return static_cast<int64_t>(dice() % limit); };
  Job job{.connectivity = below(2) == 0 ? Connectivity::four : Connectivity::eight};
  job.labels = static_cast<LabelWith>(below(3));
  if (below(3) == 0) job.reclass = {{1, 2}, {-7, below(2) == 0 ? no_data : 1}};
  if (below(2) == 0) {
    const int64_t col = below(map.cols);
    const int64_t row = below(map.rows);
    job.window = {col, row, 1 + below(map.cols - col), 1 + below(map.rows - row)};
  }
  return job;
}

TEST(Paint, ArmsThatMeetOnlyInAnotherCanvasRectTakeTheIdOfTheFirstCell) {
  DrawnMap map = DrawnMap::draw({"...F",  //
                                 "Fg.F",  //
                                 "F..F",  //
                                 "FFFF"});
  map.chunk = {1, 1};
  EXPECT_THAT(painted(map, {.labels = LabelWith::id}, 1).labels, ElementsAre(0, 0, 0, 4,  //
                                                                             4, 6, 0, 4,  //
                                                                             4, 0, 0, 4,  //
                                                                             4, 4, 4, 4));
}

TEST(Paint, AnyTilingWindowAndReclassMatchesThePlainLabelers) {
  for (uint64_t seed = 0; seed < 1500; ++seed) {
    std::mt19937_64 dice(seed);
    const auto up_to = [&](int64_t most) { return static_cast<int64_t>(1 + dice() % most); };
    DrawnMap map = DrawnMap::random({up_to(70), up_to(70)}, {1, 2, -7, no_data}, dice);
    map.chunk = {up_to(seed % 3 == 0 ? 70 : 4), up_to(seed % 5 == 0 ? 70 : 4)};
    map.about.wraps = seed % 4 == 3;
    const Job job = random_job(map.about.shape, dice);
    const int64_t side = up_to(seed % 2 == 0 ? 2 : 20);
    ASSERT_TRUE(painted(map, job, side) ==
                plain_labels(map, job, label_layout(job, map.about, side)))
        << "seed " << seed;
  }
}

TEST(Paint, CountingIdsGivesTheTableOnEveryKindOfLand) {
  for (const char* preset : {"continent", "ocean", "spiral", "checkerboard", "percolation"}) {
    const auto map = open_synthetic({preset, {2300, 1100}, 5}).value();
    const Job job{.labels = LabelWith::id};
    std::map<double, uint64_t> table;
    const auto keep = [&](std::span<const Patch> patches) {
      for (const Patch& patch : patches) {
        table[label_of(patch, job, map->info())] = patch.area_cells;
      }
      return Result<>();
    };
    ASSERT_TRUE(run_census(*map, job, 1, {.patches = keep}));
    std::map<double, uint64_t> counted;
    for (const double id : painted(*map, job, 128).labels) ++counted[id];
    EXPECT_TRUE(counted == table) << preset;
  }
}

TEST(Paint, AUniformSeaIsStoredOnceAndAVoidNotAtAll) {
  const RasterLayout layout{.bounds = {0, 0, 100'000, 100'000}};
  const RasterFragment sea = compress_uniform(layout.bounds, 7, layout);
  EXPECT_EQ(sea.tiles.size(), layout.tile_count());
  EXPECT_LT(sea.data.size(), 1000);
  EXPECT_TRUE(compress_uniform(layout.bounds, no_label, layout).tiles.empty());
}

TEST(Paint, IdsAreWholeNumbersForAsLongAsTheyFit) {
  const Job job{.window = Rect{0, 0, 1, 1}, .labels = LabelWith::id};
  EXPECT_EQ(label_layout(job, {.shape = {65'535, 65'537}}).type, ValueType::uint32);
  EXPECT_EQ(label_layout(job, {.shape = {65'536, 65'536}}).type, ValueType::float64);
  EXPECT_TRUE(check_job(job, {.shape = {4'320'000, 1'728'000}}));
  EXPECT_FALSE(check_job(job, {.shape = {max_side_cells, max_side_cells}}));
  EXPECT_FALSE(check_raster_size({0, 0, 4'320'000, 1'728'000}));
}

}  // namespace
}  // namespace patchcensus
