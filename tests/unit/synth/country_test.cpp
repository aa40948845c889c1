#include <gmock/gmock.h>
#include <set>

#include "unit/synth/survey.h"

namespace patchcensus {
namespace {

using testing::AllOf;
using testing::Gt;
using testing::HasSubstr;
using testing::Lt;

constexpr char abroad = '\xff';

std::unique_ptr<CellSource> country(int64_t side, int year, std::optional<Rect> only = {}) {
  return open_synthetic({.preset = "country", .shape = {side, side}, .year = year, .only = only})
      .value();
}

struct Change {
  double cells = 0;
  double land = 0;
  double changed = 0;
  double border_moved = 0;
  double mixed_blocks = 0;
  double changed_mixed_blocks = 0;

  void add_block(const std::string& before, const std::string& after) {
    for (size_t i = 0; i < before.size(); ++i) {
      ++cells;
      land += before[i] != abroad ? 1 : 0;
      changed += before[i] != after[i] ? 1 : 0;
      border_moved += (before[i] == abroad) != (after[i] == abroad) ? 1 : 0;
    }
    if (before.find_first_not_of(before.front()) == std::string::npos) return;
    ++mixed_blocks;
    changed_mixed_blocks += before != after ? 1 : 0;
  }
};

// Of 50 x 50 blocks, evenly spread.
Change change_after(int year, int64_t side) {
  const auto before = country(side, year);
  const auto after = country(side, year + 1);
  Change change;
  for (const Rect& cell : tiles_of({0, 0, side, side}, {side / 50, side / 50})) {
    const Rect block{cell.col / 64 * 64, cell.row / 64 * 64, 64, 64};
    change.add_block(read_bytes(*before, block), read_bytes(*after, block));
  }
  return change;
}

TEST(Country, FewCellsChangeInAYearButNearlyEveryMixedBlockDoes) {
  for (const auto& [side, year] : {std::pair(15'500, 1985), {49'000, 2004}, {155'000, 2023}}) {
    SCOPED_TRACE(side);
    const Change change = change_after(year, side);
    EXPECT_NEAR(change.land / change.cells, 0.5, 0.02);
    EXPECT_THAT(change.changed / change.cells, Gt(0.005));
    EXPECT_THAT(change.changed / change.land, Lt(0.013));
    EXPECT_THAT(change.changed_mixed_blocks / change.mixed_blocks, Gt(0.9));
    EXPECT_EQ(change.border_moved, 0);
  }
}

TEST(Country, NoYearRepeatsAnotherAndAllAreAsBroken) {
  const Rect middle{24'000, 24'000, 512, 512};
  const auto patches = static_cast<double>(patches_in(*country(49'000, 1985), middle).size());
  std::set<std::string> seen;
  for (int year = 1985; year <= 2025; ++year) {
    const auto map = country(49'000, year);
    EXPECT_TRUE(seen.insert(read_bytes(*map, middle)).second) << year;
    EXPECT_NEAR(patches_in(*map, middle).size(), patches, 0.1 * patches) << year;
  }
}

TEST(Country, CellsAreAboutThirtyMetresInDegrees) {
  const MapInfo info = country(155'000, 1985)->info();
  EXPECT_THAT(info.crs_wkt, testing::StartsWith("GEOGCS"));
  EXPECT_THAT(-info.transform[5] * 111'000, AllOf(Gt(29.5), Lt(30.5)));
}

TEST(Country, OnlyAPartKeepsItsCellsAndItsPlace) {
  const Rect part{500, 450, 70, 30};
  const auto cut = country(1000, 1990, part);
  EXPECT_EQ(read_bytes(*cut, part), read_bytes(*country(1000, 1990), part));
  EXPECT_EQ(std::ranges::count(read_bytes(*cut, cut->info().rect()), abroad), 1'000'000 - 70 * 30);
}

TEST(Country, AYearOrAPartThatIsNotThereIsRefused) {
  const auto refusal = [](const SynthSpec& spec) { return open_synthetic(spec).error().message; };
  EXPECT_THAT(refusal({.preset = "typical", .shape = {9, 9}, .year = 1990}), HasSubstr("no years"));
  EXPECT_THAT(refusal({.preset = "country", .shape = {9, 9}, .year = 7}), HasSubstr("from 1985"));
  EXPECT_THAT(refusal({.shape = {9, 9}, .only = Rect{5, 5, 5, 1}}), HasSubstr("not inside"));
}

}  // namespace
}  // namespace patchcensus
