// A fold gives the answer that its cells give.
#define HWY_WANT_AVX3_DL  // As the scans do, so that this target is tested too.

#include <gmock/gmock.h>
#include <hwy/targets.h>

#include "support/drawn_map.h"
#include "support/folded_cells.h"

namespace patchcensus {
namespace {

using testing::ElementsAre;
using testing::Field;

FoldedCells fold_of(const DrawnMap& map) {
  Cells cells;
  EXPECT_TRUE(map.read(map.info().rect(), cells));
  return {cells, map.info()};
}

class Dice {
 public:
  explicit Dice(uint64_t seed) : engine_(seed) {}

  int64_t below(int64_t end) { return static_cast<int64_t>(engine_() % end); }
  bool one_in(int64_t odds) { return below(odds) == 0; }

  // Each cell copies a neighbour, or else draws a class or no-data. Some classes may be rare.
  Cells cells(const Rect& rect, int64_t classes) {
    Cells cells;
    cells.reset(rect);
    cells.palette[0] = no_data;
    const int64_t draw_odds = 2 + below(30);
    const int64_t skew = below(4);
    uint8_t* const bytes = cells.data();
    for (int64_t i = 0; i < rect.cols * rect.rows; ++i) {
      if (i > rect.cols && !one_in(draw_odds)) {
        bytes[i] = bytes[i - (one_in(2) ? 1 : rect.cols - (one_in(8) ? 1 : 0))];
        continue;
      }
      int64_t rank = below(classes + 1);
      for (int64_t again = 0; again < skew; ++again) rank = below(rank + 1);
      bytes[i] = classes - rank;
    }
    return cells;
  }

  // Each side of `pack` may be a seam. Cells are square, oblong or in degrees.
  MapInfo map_around(const Rect& pack) {
    MapInfo map{.shape = {pack.end_col() + below(2), pack.end_row() + below(2)}};
    map.cell = {30, one_in(4) ? 17.0 : 30.0};
    const double row_step = one_in(2) ? 0.01 : 0.0001;
    if (one_in(3)) {
      EXPECT_TRUE(map.lay_on(on_earth(90.0 - static_cast<double>(below(99)), -row_step, 0.01)));
    }
    return map;
  }

  PackJob job(int64_t classes) {
    PackJob job{.rule = one_in(2) ? Connectivity::four : Connectivity::eight,
                .convention = one_in(4) ? Convention::landscapemetrics : Convention::fragstats,
                .medians = one_in(4),
                .table = one_in(4)};
    const int64_t kept_odds = std::array{1, 2, 1000, 1000, 1000}[below(5)];
    const int64_t codes = 1 + below(4);
    for (Code code = 1; code <= classes; ++code) {
      if (one_in(kept_odds)) continue;
      job.reclass.singles[code] = one_in(9) ? no_data : static_cast<Code>(below(codes) * 13'333);
    }
    return job;
  }

 private:
  std::mt19937_64 engine_;
};

TEST(Fold, ASmallPatchIsClosedOrJoinsTheHubsAroundIt) {
  const FoldedCells pack = fold_of(DrawnMap::draw({"FFFWW",  //
                                                   "FggWW",  //
                                                   "FFFWW"}));
  const auto patches = [&](const Reclass& reclass) {
    return pack.from_fold({.reclass = reclass, .table = true}).value().table;
  };
  const auto sized = [](uint64_t cells, uint64_t faces) {
    return AllOf(Field(&Patch::area_cells, cells), Field(&Patch::perimeter_faces, faces));
  };
  EXPECT_THAT(patches({}), ElementsAre(sized(7, 16), sized(6, 10), sized(2, 6)));
  EXPECT_THAT(patches({{'g', 'F'}}), ElementsAre(sized(9, 12), sized(6, 10)));
  EXPECT_THAT(patches({{'g', 'W'}}), ElementsAre(sized(7, 16), sized(8, 14)));
  EXPECT_THAT(patches({{'F', 'W'}}), ElementsAre(sized(13, 22), sized(2, 6)));
  EXPECT_THAT(patches({{'g', 'W'}, {'F', 'W'}}), ElementsAre(sized(15, 16)));
}

class FoldOnEachInstructionSet : public testing::TestWithParam<int64_t> {
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }
};

TEST_P(FoldOnEachInstructionSet, AnyJobGivesWhatTheCellsGive) {
  int compared = 0;
  for (uint64_t seed = 0; seed < 160; ++seed) {
    Dice dice(seed * GetParam() + seed);
    const int64_t side = seed % 17 == 0 ? 700 : 100;  // The large ones have prepared sums.
    const Rect rect{dice.below(2) * 50, dice.below(2) * 70, 1 + dice.below(side),
                    1 + dice.below(side)};
    const int64_t classes = std::array{2, 3, 5, 8, 12, 20, 44, 255}[seed % 8];
    Cells cells = dice.cells(rect, classes);
    const FoldedCells pack(std::move(cells), dice.map_around(rect));
    for (int round = 0; round < 8; ++round) {
      const PackJob job = dice.job(classes);
      const auto census = pack.from_fold(job);
      ASSERT_TRUE(census || pack.file.size() == fold::header_bytes) << seed;
      ASSERT_TRUE(!census || *census == pack.from_cells(job)) << seed << ' ' << round;
      compared += census ? 1 : 0;
    }
  }
  EXPECT_GT(compared, 1000);
}

INSTANTIATE_TEST_SUITE_P(, FoldOnEachInstructionSet,
                         testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& each) { return hwy::TargetName(each.param); });

// One hub with 90,000 specks, which is more than a group can hold.
TEST(Fold, PreparedSumsServeOnlyTheJobsThatTheyAreRightFor) {
  constexpr int64_t side = 1200;
  std::vector<Code> codes(side * side, 1);
  for (int64_t row = 1; row < side; row += 4) {
    for (int64_t col = 1; col < side; col += 4) {
      std::fill_n(&codes[row * side + col], 1 + (row + col / 4) % 2, 2);
    }
  }
  DrawnMap map({side, side}, codes);
  for (const bool in_degrees : {false, true}) {
    ASSERT_TRUE(!in_degrees || map.about.lay_on(on_earth(60, -0.001, 0.001)));
    const FoldedCells pack = fold_of(map);
    CellSize larger = map.info().cell;
    larger.width_m = larger.height_m = 3;
    larger.ground.area_m2 *= 9;
    for (const PackJob& job :
         {PackJob{}, PackJob{.convention = Convention::landscapemetrics}, PackJob{.medians = true},
          PackJob{.table = true}, PackJob{.cell = larger}}) {
      EXPECT_TRUE(pack.from_fold(job) == pack.from_cells(job));
    }
  }
}

// Two combs within a frame are one pocket. Their border has more faces than one link can count.
TEST(Fold, ALongBorderIsCountedWhole) {
  constexpr int64_t side = 1500;
  for (const bool is_upright : {false, true}) {
    std::vector<Code> codes(side * side, 1);
    for (int64_t a = 1; a < side - 1; ++a) {
      for (int64_t b = 1; b < side - 1; ++b) {
        const bool is_first = a == 1 || (a < side - 2 && b / 8 % 2 == 0);
        codes[is_upright ? a * side + b : b * side + a] = is_first ? 2 : 3;
      }
    }
    DrawnMap map({side, side}, codes);
    ASSERT_TRUE(is_upright || map.about.lay_on(on_earth(60, -0.001, 0.001)));
    const FoldedCells pack = fold_of(map);
    for (const Reclass& reclass : {Reclass{}, Reclass{{2, 3}}, Reclass{{2, 1}, {3, 1}}}) {
      EXPECT_TRUE(pack.from_fold({reclass}) == pack.from_cells({reclass}));
    }
  }
}

// Caches hold folds that earlier releases have built. If this fails because the format, the sizes
// of cells on the ground or a metric's formula has changed, raise `index_extension` too. Only a new
// kind of record that every release can do without needs none.
TEST(Fold, ItsBytesChangeOnlyWithItsFileName) {
  Dice dice(1);
  const Cells cells = dice.cells({0, 0, 600, 600}, 3);
  MapInfo map{.shape = {600, 600}, .cell = {30, 30}};
  std::string both = build_fold(cells, map, 0);
  ASSERT_TRUE(map.lay_on(on_earth(60, -0.001, 0.001)));
  both += build_fold(cells, map, 0);
  ASSERT_GT(both.size(), 50'000);  // So it has groups that are large enough for sums.
  EXPECT_EQ(fmt::format("{} {:016x}", index_extension, checksum(both)), ".index3 176191e53d81a8bb");
}

TEST(Fold, NoiseGetsNone) {
  std::mt19937_64 dice(1);
  std::vector<Code> codes(size_t{300} * 300);
  for (Code& code : codes) code = static_cast<Code>(dice() % 5);
  EXPECT_EQ(fold_of(DrawnMap({300, 300}, codes)).file.size(), fold::header_bytes);
}

}  // namespace
}  // namespace patchcensus
