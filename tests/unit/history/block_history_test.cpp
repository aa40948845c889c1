#include "history/block_history.h"

#include <gtest/gtest.h>
#include <random>

namespace patchcensus {
namespace {

const std::vector<Code> series_codes{-5, 0, 1, 2, 300, 65535, no_data};

// Each year changes so many stretches of the one before, from none to all of its cells.
std::vector<Cells> random_years(const Rect& block, std::mt19937& dice) {
  Cells cells;
  cells.reset(block);
  cells.fill(block, 0);
  std::ranges::copy(series_codes, cells.palette.begin());
  std::vector<Cells> years(1 + dice() % 12);
  for (Cells& year : years) {
    const size_t longest = std::array<size_t, 4>{1, 5, 700, 70'000}[dice() % 4];
    const size_t stretches = std::array<size_t, 5>{0, 1, 40, 2000, 100'000}[dice() % 5];
    for (size_t left = stretches / (1 + longest / 100) + stretches % 2; left > 0; --left) {
      const size_t at = dice() % block.cell_count();
      std::fill_n(cells.data() + at, std::min(1 + dice() % longest, block.cell_count() - at),
                  dice() % series_codes.size());
    }
    year = cells;
  }
  return years;
}

std::string record_of(const std::vector<Cells>& years) {
  BlockHistoryWriter writer;
  std::span<const uint8_t> before;
  for (const Cells& year : years) {
    const std::span cells(year.data(), year.rect().cell_count());
    writer.add_year(encode_block(year, year.rect()).bytes, cells, std::exchange(before, cells));
  }
  return writer.take();
}

Rect random_block(std::mt19937& dice) {
  const auto side = [&] { return dice() % 2 == 0 ? block_side : 1 + int64_t(dice() % block_side); };
  return {512, 256, side(), side()};
}

TEST(BlockHistory, AnyYearInAnyOrderUnderAnyReclassHasItsOwnCells) {
  const std::array<Reclass, 2> reclasses{Reclass(), Reclass{{{-5, 1}, {2, no_data}, {300, 7}}}};
  for (uint32_t seed = 0; seed < 60; ++seed) {
    std::mt19937 dice(seed);
    const Rect block = random_block(dice);
    const std::vector<Cells> years = random_years(block, dice);
    const std::string record = record_of(years);
    BlockHistory history;
    ASSERT_TRUE(history.open(record, block, years.size())) << seed;
    for (size_t turn = 0; turn < 2 * years.size(); ++turn) {
      const size_t year = turn < years.size() ? turn : dice() % years.size();
      const Reclass& reclass = reclasses[turn < years.size() ? seed % 2 : dice() % 2];
      const SeriesBytes bytes(series_codes, reclass);
      const Palette palette = bytes.palette_for(series_codes);
      const Cells* const found = history.cells_in(year, bytes);
      ASSERT_NE(found, nullptr) << seed;
      std::vector<Code> expected(series_codes.size());
      for (size_t i = 0; i < expected.size(); ++i)
        expected[i] = reclassed(reclass, series_codes[i]);
      size_t wrong = 0;
      for (size_t i = 0; i < block.cell_count(); ++i)
        wrong += palette[found->data()[i]] != expected[years[year].data()[i]] ? 1 : 0;
      ASSERT_EQ(wrong, 0) << "seed " << seed << ", year " << year;
    }
  }
}

TEST(BlockHistory, APartIsCalledUnchangedOnlyIfItIs) {
  size_t unchanged = 0;
  size_t called_so = 0;
  for (uint32_t seed = 0; seed < 60; ++seed) {
    std::mt19937 dice(seed);
    const auto below = [&](int64_t end) { return static_cast<int64_t>(dice() % end); };
    const Rect block = random_block(dice);
    const std::vector<Cells> years = random_years(block, dice);
    const std::string record = record_of(years);
    BlockHistory history;
    ASSERT_TRUE(history.open(record, block, years.size()));
    for (size_t turn = 0; turn < 200 * (years.size() - 1); ++turn) {
      const size_t year = 1 + turn / 200;
      const Rect part =
          intersect(block, {block.col - 5 + below(block.cols + 5), block.row + below(block.rows),
                            6 + below(turn % 2 == 0 ? 9 : 300), 1 + below(9)});
      bool is_same = true;
      for (int64_t row = part.row; row < part.end_row(); ++row)
        is_same &= std::memcmp(years[year].at(part.col, row), years[year - 1].at(part.col, row),
                               part.cols) == 0;
      const bool is_called_so = history.is_unchanged_in(year, part);
      ASSERT_TRUE(is_same || !is_called_so) << "seed " << seed << ", " << to_string(part);
      unchanged += is_same ? 1 : 0;
      called_so += is_called_so ? 1 : 0;
    }
  }
  EXPECT_GT(called_so, unchanged / 2);
}

TEST(BlockHistory, APaletteNamesNoClassThatOnlyOtherYearsHave) {
  const Reclass none;
  const Palette palette = SeriesBytes(series_codes, none).palette_for(std::array{0, 300});
  EXPECT_EQ(std::set(palette.begin(), palette.end()), (std::set<Code>{0, 300, no_data}));
}

TEST(BlockHistory, AnUnchangedYearTakesOneByte) {
  std::mt19937 dice(3);
  std::vector<Cells> years = random_years({0, 0, block_side, block_side}, dice);
  const size_t before = record_of(years).size();
  years.push_back(years.back());
  EXPECT_EQ(record_of(years).size(), before + 1);
}

// A tile's checksum keeps these from a reader. Under a sanitizer, this shows that none overruns.
TEST(BlockHistory, AlteredRecordsStayWithinTheBlock) {
  const Reclass none;
  const SeriesBytes bytes(series_codes, none);
  size_t refused = 0;
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 dice(seed);
    const Rect block = random_block(dice);
    const std::vector<Cells> years = random_years(block, dice);
    std::string record = record_of(years);
    record[dice() % record.size()] = static_cast<char>(dice());
    BlockHistory history;
    bool is_read = history.open(record, block, years.size());
    for (size_t year = 0; is_read && year < years.size(); ++year)
      is_read = history.cells_in(year, bytes) != nullptr;
    refused += is_read ? 0 : 1;
  }
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace patchcensus
