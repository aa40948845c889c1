// True areas and core areas, against drawings and against the plain labeler.
#include <gmock/gmock.h>
#include <hwy/targets.h>
#include <rapidcheck/gtest.h>

#include "census/report.h"
#include "merge/summary_bytes.h"
#include "metrics/totals_bytes.h"
#include "packed/packed_map.h"
#include "packed/write_map.h"
#include "support/full_census.h"
#include "support/scratch_folder.h"

namespace patchcensus {
namespace {

Patch first_patch(const DrawnMap& map, Job job) {
  const FullCensus expected = plain_census(map, job);
  for (job.tile = 1; job.tile < 8; ++*job.tile) EXPECT_EQ(fast_census(map, job), expected);
  return expected.patches.front();
}

TEST(Cores, ANeckPartsOnePatchIntoTwoCores) {
  const Patch forest = first_patch(DrawnMap::draw({"FFFFFFF",  //
                                                   "FFFWFFF",  //
                                                   "FFFFFFF"}),
                                   {.edge_depth = 1});
  EXPECT_EQ(forest.core_size, 2);
  EXPECT_EQ(forest.cores, 2);
}

TEST(Cores, ThoseThatMeetAtACornerJoinOnlyEightWay) {
  const auto map = DrawnMap::draw({".F..",  //
                                   "FFF.",  //
                                   ".FFF",  //
                                   "..F."});
  EXPECT_EQ(first_patch(map, {.connectivity = Connectivity::four, .edge_depth = 1}).cores, 2);
  EXPECT_EQ(first_patch(map, {.connectivity = Connectivity::eight, .edge_depth = 1}).cores, 1);
}

TEST(Cores, ARingOfCoreCutBySeamsCountsOnce) {
  std::vector<std::string> rows(7, "FFFFFFF");
  rows[3][3] = 'W';
  const Patch forest = first_patch(DrawnMap::draw(rows), {.edge_depth = 1});
  EXPECT_EQ(forest.core_size, 20);
  EXPECT_EQ(forest.cores, 1);
}

TEST(Cores, DepthIsCountedInStepsThroughFaces) {
  const auto map = DrawnMap::draw({"..F..",  //
                                   ".FFF.",  //
                                   "FFFFF",  //
                                   ".FFF.",  //
                                   "..F.."});
  EXPECT_EQ(first_patch(map, {.edge_depth = 2}).core_size, 1);
  EXPECT_EQ(first_patch(map, {.edge_depth = 3}).core_size, 0);
}

TEST(LonLat, TheWholeEarthHasItsKnownAreaHoweverItIsCut) {
  for (const int64_t rows : {1, 7, 180, 2'160'000}) {
    const double step = 180 / static_cast<double>(rows);
    const auto ground = Ground::create(on_earth(90, -step, step), {2 * rows, rows});
    const auto size = static_cast<double>(2 * rows * ground->area(0, rows));
    EXPECT_NEAR(size * ground->units().area_m2 / 510'065'621'724'088.4, 1, 1e-8) << rows;
    EXPECT_EQ(ground->width(0), 0);
  }
}

// The Earth in 10 m cells, all sea but for a speck at the pole.
class WaterWorld final : public CellSource {
 public:
  WaterWorld() { EXPECT_TRUE(about_.lay_on(on_earth(90, -1.0 / 12'000, 1.0 / 12'000))); }

  [[nodiscard]] const MapInfo& info() const override { return about_; }
  [[nodiscard]] Shape chunk_shape() const override { return {64, 64}; }
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    std::vector<Code> codes(rect.cell_count(), 1);
    codes.front() = 2;
    return DrawnMap({rect.cols, rect.rows}, codes).read(rect, cells);
  }
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    return rect.col > 0 || rect.row > 0 ? std::optional<Code>(1) : std::nullopt;
  }

 private:
  MapInfo about_{.shape = {4'320'000, 2'160'000}};
};

TEST(LonLat, AnOceanAndASpeckAreBothMeasuredTruly) {
  const WaterWorld world;
  const Job job{.metrics = {"ta", "ca", "mesh", "area_am", "area_sd", "perim_am"}};
  Writer out;
  write(out, fast_census(world, job).totals, world.info().rect());
  const std::string bytes = out.take();
  Reader in(bytes);
  const Json result = report(read_totals(in, world.info().rect()), job, world.info());

  constexpr double earth_ha = 51'006'562'172.408'84;
  const Json& whole = result["landscape"]["metrics"];
  for (const char* name : {"ta", "mesh", "area_am"}) {
    EXPECT_NEAR(whole[name].get<double>() / earth_ha, 1, 1e-11) << name;
  }
  EXPECT_NEAR(whole["area_sd"].get<double>() / earth_ha, 0.5, 1e-11);
  EXPECT_NEAR(whole["perim_am"].get<double>(), 18.615'677, 1e-3);  // Only the shore of the speck.
  EXPECT_NEAR(result["classes"][1]["metrics"]["ca"].get<double>() / 6.300'328e-9, 1, 1e-6);
}

TEST(LonLat, TheLargestPatchIsNotTheOneWithMostCells) {
  DrawnMap map = DrawnMap::draw({"111",  //
                                 "222",  //
                                 "112"});
  ASSERT_TRUE(map.about.lay_on(on_earth(90, -10, 10)));
  const Json ones = report(fast_census(map, {}).totals, {}, map.info())["classes"][0];
  EXPECT_EQ(ones["largest_patches"][0]["row"], 2);
  EXPECT_EQ(ones["largest"], 2);
}

DrawnMap whole_earth(const std::vector<std::string>& rows) {
  DrawnMap map = DrawnMap::draw(rows);
  EXPECT_TRUE(map.about.lay_on(on_earth(90, -180.0 / static_cast<double>(rows.size()),
                                        360.0 / static_cast<double>(rows[0].size()))));
  return map;
}

TEST(Antimeridian, APatchThatCrossesItIsOnePatch) {
  const Patch forest = first_patch(whole_earth({"...F",  //
                                                "F..F",  //
                                                "...."}),
                                   {.connectivity = Connectivity::four});
  EXPECT_EQ(forest.first, place_of(3, 0));
  EXPECT_EQ(forest.area_cells, 3);
  EXPECT_EQ(forest.perimeter_faces, 8);
}

TEST(Antimeridian, CornersJoinAcrossItOnlyEightWay) {
  const DrawnMap map = whole_earth({"...F",  //
                                    "F...",  //
                                    "...F"});
  EXPECT_EQ(first_patch(map, {.connectivity = Connectivity::four}).area_cells, 1);
  EXPECT_EQ(first_patch(map, {.connectivity = Connectivity::eight}).area_cells, 3);
}

TEST(Antimeridian, ABeltRoundTheEarthHasNoEndsAndOneCore) {
  const Patch belt = first_patch(whole_earth({"FFFFF",  //
                                              "FFFFF",  //
                                              "FFFFF",  //
                                              "....."}),
                                 {.edge_depth = 1});
  EXPECT_EQ(belt.upright_faces, 0);
  EXPECT_EQ(belt.perimeter_faces, 10);
  EXPECT_EQ(belt.cores, 1);
}

TEST(Antimeridian, AWindowWrapsOnlyIfItHasEveryColumn) {
  const DrawnMap map = whole_earth({"F.FF",  //
                                    "F..F"});
  EXPECT_EQ(first_patch(map, {.window = Rect{0, 0, 4, 1}}).area_cells, 3);
  EXPECT_EQ(first_patch(map, {.window = Rect{0, 0, 3, 2}}).area_cells, 2);
}

// With cores of every shape, mostly in degrees, and half of the time round the Earth.
DrawnMap blocky_map(Shape shape, std::mt19937_64& dice) {
  const auto side = static_cast<int64_t>(1 + dice() % 9);
  DrawnMap map = DrawnMap::blocky(shape, side, 60, awkward_codes, dice);
  const double step = (dice() % 2 == 0 ? 170 : 0.001) / static_cast<double>(shape.rows);
  const double pole = dice() % 2 == 0 ? 90 : -90;
  if (dice() % 3 != 0) {
    EXPECT_TRUE(map.about.lay_on(on_earth(pole, step * pole / -90, 0.01)));
  }
  map.about.wraps = dice() % 2 == 0;
  return map;
}

// Knows every rectangle that one code fills, as an imported map or a mosaic knows some.
class Knowing final : public CellSource {
 public:
  explicit Knowing(const DrawnMap& map) : map_(map) {}

  [[nodiscard]] const MapInfo& info() const override { return map_.info(); }
  [[nodiscard]] Shape chunk_shape() const override { return map_.chunk; }
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    return map_.read(rect, cells);
  }
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    Cells cells;
    EXPECT_TRUE(read(rect, cells));
    const bool uniform =
        std::all_of(cells.data(), cells.data() + rect.cell_count(), std::logical_not());
    return uniform ? std::optional(cells.palette[0]) : std::nullopt;
  }

 private:
  const DrawnMap& map_;
};

RC_GTEST_PROP(FurtherSums, AnyTilingAndChunkingMatchThePlainLabeler, (uint64_t seed)) {
  std::mt19937_64 dice(seed);
  const auto up_to = [&](int64_t most) { return static_cast<int64_t>(1 + dice() % most); };
  DrawnMap map = blocky_map({up_to(120), up_to(120)}, dice);
  Job job = random_job(map.info().shape, dice);
  job.edge_depth = up_to(5) - 1;
  const FullCensus expected = plain_census(map, job);
  for (const int64_t most : {2, 10, 100}) {
    map.chunk = {up_to(most), up_to(most)};
    job.tile = up_to(3 * most);
    RC_ASSERT(fast_census(map, job, static_cast<int>(up_to(4))) == expected);
    RC_ASSERT(fast_census(Knowing(map), job) == expected);
  }
}

RC_GTEST_PROP(FurtherSums, SurviveTheWire, (uint64_t seed)) {
  std::mt19937_64 dice(seed);
  const DrawnMap map = blocky_map({60, 60}, dice);
  const Job job{.metrics = {"all"}, .edge_depth = static_cast<int64_t>(dice() % 3)};
  const MedianSearch search{job.median_variables()};
  Summarizer summarizer(map, job, {}, &search);
  const Summary summary = summarizer.summarize({0, 10, 45, 40}).value();
  const Totals totals = summarizer.take_totals();
  RC_ASSERT(is_conserved(summary, totals));
  Writer out;
  write(out, summary);
  write(out, totals, summary.rect);
  const std::string bytes = out.take();
  Reader in(bytes);
  RC_ASSERT(read_summary(in, job.frame(map.info())) == summary);
  RC_ASSERT(read_totals(in, summary.rect) == totals);
}

TEST(FurtherSums, AnImportedMapGivesWhatItsSourceGivesOnEverySimdTarget) {
  const ScratchFolder folder;
  const std::shared_ptr<Store> store = open_store({.location = folder.path()}).value();
  for (uint64_t seed = 0; seed < 16; ++seed) {
    std::mt19937_64 dice(seed);
    const auto thin = static_cast<int64_t>(1 + dice() % 30);
    const auto wide = static_cast<int64_t>(pack_side + dice() % pack_side);
    const DrawnMap source = blocky_map(seed % 2 == 0 ? Shape{wide, thin} : Shape{thin, wide}, dice);
    const std::string name = fmt::format("{}/", seed);
    ASSERT_TRUE(write_packed_map(source, {*store, name}, 2));
    const auto map =
        PackedMap::open(store, name, cache_of_folder(folder.path()), MissingIndex::build).value();
    for (const int64_t depth : {0, 0, 0, 1, 2}) {
      Job job = random_job(source.info().shape, dice);
      job.edge_depth = depth;
      const FullCensus expected = plain_census(source, job);
      for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
        hwy::SetSupportedTargetsForTest(target);
        const FullCensus found = fast_census(*map, job, 2);
        hwy::SetSupportedTargetsForTest(0);
        ASSERT_EQ(found, expected) << seed << text_of(job) << hwy::TargetName(target);
      }
    }
  }
}

}  // namespace
}  // namespace patchcensus
