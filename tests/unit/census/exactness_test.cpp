// Labeling and merging against the plain labeler, patch by patch.
#define HWY_WANT_AVX3_DL  // As label/scan.cpp does, so that its target is tested too.

#include <gmock/gmock.h>
#include <hwy/targets.h>
#include <rapidcheck/gtest.h>

#include "merge/merge.h"
#include "support/full_census.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::SizeIs;

constexpr std::array both_rules{Connectivity::four, Connectivity::eight};

TEST(Census, GivesTheDocumentedDigests) {
  const auto map = DrawnMap::draw({"112.",  //
                                   "21.2",  //
                                   "1222"});
  EXPECT_EQ(fast_census(map, {Connectivity::four}).totals.digest, 0x8b861c940d4022c0);
  EXPECT_EQ(fast_census(map, {Connectivity::eight}).totals.digest, 0x9349b75036a8b85e);
}

TEST(Census, ARingCutBySeamsIsOnePatchAndKeepsItsHole) {
  const auto map = DrawnMap::draw({"FFF",  //
                                   "F.F",  //
                                   "FFF"});
  EXPECT_THAT(fast_census(map, {.tile = 2}).patches,
              ElementsAre(FieldsAre(0, 8, 16, 8, 'F', 0, 0, 0, 0)));
}

TEST(Census, CellsThatMeetWhereFourTilesDoJoinOnlyEightWay) {
  const auto map = DrawnMap::draw({"FW",  //
                                   "WF"});
  EXPECT_THAT(fast_census(map, {.connectivity = Connectivity::eight, .tile = 1}).patches,
              SizeIs(2));
  EXPECT_THAT(fast_census(map, {.connectivity = Connectivity::four, .tile = 1}).patches, SizeIs(4));
}

struct TinyGrids {
  Shape shape;
  std::vector<Code> codes;
};

class EveryGrid : public testing::TestWithParam<std::tuple<TinyGrids, Connectivity>> {};

// Without a tally, which would take a hundred times as long as the labeling here.
std::vector<Patch> patches_by_tiles(const Cells& cells, int64_t tile, Connectivity rule,
                                    std::mt19937_64& dice) {
  static Labeler labeler;
  Findings findings;
  const std::function<Summary(const Rect&)> summarize = [&](const Rect& rect) {
    if (std::max(rect.cols, rect.rows) <= tile) {
      return labeler.label_tile(cells, rect, {cells.rect(), rule}, findings,
                                [&](const auto& batch) {
                                  for (size_t i = 0; i < batch.size; ++i) {
                                    findings.closed.push_back(batch.at(i));
                                  }
                                });
    }
    // Any cut, so that every order of merges turns up.
    const bool upright = rect.rows == 1 || (rect.cols > 1 && dice() % 2 == 0);
    const auto cut = static_cast<int64_t>(1 + dice() % ((upright ? rect.cols : rect.rows) - 1));
    Rect first = rect;
    Rect second = rect;
    (upright ? first.cols : first.rows) = cut;
    (upright ? second.col : second.row) += cut;
    (upright ? second.cols : second.rows) -= cut;
    return merge(summarize(first), summarize(second), {cells.rect(), rule}, findings);
  };
  EXPECT_THAT(summarize(cells.rect()).open, SizeIs(0));
  std::ranges::sort(findings.closed);
  return findings.closed;
}

TEST_P(EveryGrid, MatchesThePlainLabelerAtEveryTileSize) {
  const auto& [grids, rule] = GetParam();
  std::vector<size_t> digits(grids.shape.cols * grids.shape.rows);
  std::mt19937_64 dice;
  Cells cells;
  for (size_t carry = 0; carry < digits.size();) {
    std::vector<Code> codes;
    for (const size_t digit : digits) codes.push_back(grids.codes[digit]);
    const DrawnMap map(grids.shape, codes);
    ASSERT_TRUE(map.read(map.info().rect(), cells));
    const auto expected = plain_census(map, {rule}).patches;
    for (int64_t tile = 1; tile <= std::max(grids.shape.cols, grids.shape.rows); ++tile) {
      ASSERT_EQ(patches_by_tiles(cells, tile, rule, dice), expected)
          << testing::PrintToString(codes);
    }
    for (carry = 0; carry < digits.size() && ++digits[carry] == grids.codes.size();) {
      digits[carry++] = 0;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Census, EveryGrid,
                         testing::Combine(testing::Values(TinyGrids{{4, 4}, {1, 2}},
                                                          TinyGrids{{3, 3}, {1, 2, no_data}},
                                                          TinyGrids{{7, 2}, {1, no_data}},
                                                          TinyGrids{{1, 8}, {1, 2, no_data}}),
                                          testing::ValuesIn(both_rules)));

Shape random_shape(int64_t most) {
  return {*rc::gen::inRange<int64_t>(1, most), *rc::gen::inRange<int64_t>(1, most)};
}

RC_GTEST_PROP(Census, AnyTilingWindowAndReclassMatchOnEverySimdTarget, (uint64_t seed)) {
  std::mt19937_64 dice(seed);
  DrawnMap map = DrawnMap::random(random_shape(200), awkward_codes, dice);
  map.chunk = random_shape(300);
  map.about.cell.height_m = *rc::gen::element(1.0, 2.5);
  Job job = random_job(map.info().shape, dice);
  const FullCensus expected = plain_census(map, job);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    job.tile = 1 + dice() % (dice() % 2 == 0 ? 12 : 200);
    const FullCensus found = fast_census(map, job, 1 + static_cast<int>(dice() % 4));
    hwy::SetSupportedTargetsForTest(0);
    RC_TAG(hwy::TargetName(target));
    RC_ASSERT(found == expected);
  }
}

RC_GTEST_PROP(Census, AnyOrderOfMergesMatches, (uint64_t seed)) {
  std::mt19937_64 dice(seed);
  const DrawnMap map = DrawnMap::random(random_shape(100), awkward_codes, dice);
  const Connectivity rule = *rc::gen::elementOf(both_rules);
  Cells cells;
  RC_ASSERT(map.read(map.info().rect(), cells).has_value());
  RC_ASSERT(patches_by_tiles(cells, *rc::gen::inRange(1, 40), rule, dice) ==
            plain_census(map, {rule}).patches);
}

// The scan takes a row's segments 64 at a time, and must remember a run's contacts from one lot to
// the next.
TEST(Census, ALongRunUnderManyShortOnesFindsItsFewContacts) {
  std::mt19937_64 dice;
  for (int trial = 0; trial < 300; ++trial) {
    const size_t cols = 120 + trial;
    std::string above(cols, 'a');
    for (size_t col = 1; col < cols; col += 2) above[col] = 'b';
    std::string row(cols, 'F');
    for (uint64_t left = dice() % 4; left > 0; --left) above[dice() % cols] = 'F';
    for (uint64_t left = dice() % 3; left > 0; --left) row[dice() % cols] = 'W';
    DrawnMap map = DrawnMap::draw({above, row});
    map.chunk = map.info().shape;
    const Job job{.connectivity = both_rules[trial % 2]};
    ASSERT_EQ(fast_census(map, job, 1), plain_census(map, job)) << above << '\n' << row;
  }
}

TEST(Census, HostileShapesMatchInTheLargestTiles) {
  for (const char* preset : {"checkerboard", "spiral", "percolation", "continent"}) {
    const auto map = open_synthetic({preset, {4200, 150}}).value();
    for (const Connectivity rule : both_rules) {
      const Job job{.connectivity = rule, .tile = 100'000};
      EXPECT_EQ(fast_census(*map, job, 3), plain_census(*map, job)) << preset;
    }
  }
  std::mt19937_64 dice;
  DrawnMap wide = DrawnMap::random({max_tile_side, 9}, {1, 2, 3, 4}, dice);
  wide.chunk = {max_tile_side, 9};
  EXPECT_EQ(fast_census(wide, {.tile = max_tile_side}), plain_census(wide, {}));
}

}  // namespace
}  // namespace patchcensus
