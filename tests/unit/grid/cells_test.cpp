#include "grid/cells.h"

#include <gtest/gtest.h>
#include <random>

namespace patchcensus {
namespace {

TEST(Cells, TheBytesInUseAreThoseOfAPlainWalk) {
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    const auto below = [&](int64_t end) { return static_cast<int64_t>(random() % end); };
    const Rect whole{3, 5, 1 + below(300), 1 + below(6)};
    Cells cells;
    cells.reset(whole);
    const int64_t rarity = 1 + below(200);
    const auto common = static_cast<uint8_t>(random());
    std::generate_n(cells.data(), whole.cell_count() + Cells::slack_bytes,
                    [&] { return below(rarity) == 0 ? static_cast<uint8_t>(random()) : common; });
    const Rect part =
        seed % 2 == 0 ? whole : intersect(whole, {below(50), 4, below(300), below(8)});
    std::array<bool, 256> expected{};
    for (int64_t row = part.row; row < part.end_row(); ++row) {
      for (int64_t col = part.col; col < part.end_col(); ++col)
        expected[*cells.at(col, row)] = true;
    }
    ASSERT_EQ(bytes_in_use(cells, part), expected) << "seed " << seed;
  }
}

}  // namespace
}  // namespace patchcensus
