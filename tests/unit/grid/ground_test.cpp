#include "grid/ground.h"

#include <gtest/gtest.h>

#include "base/memory_meter.h"

namespace patchcensus {

TEST(Ground, RowsThatThereIsNoRoomToKeepWeighTheSame) {
  constexpr Shape shape{1, 8'000'000};
  const LonLatGrid grid{6378137, 1 / 298.257223563, 90, -180.0 / shape.rows, 1e-4};
  const auto samples_of = [](const Ground& ground) {
    std::vector<Uint128> sizes;
    for (int64_t row = 7'000'000; row < 7'300'000; row += 997) {
      sizes.insert(sizes.end(), {ground.width(row), ground.area(row), ground.height(row, 3'000)});
    }
    return sizes;
  };
  const auto kept = samples_of(*Ground::create(grid, shape));

  MemoryMeter meter;
  const MeteredMemory metered(meter);
  const auto ground = Ground::create(grid, shape);
  const Uint128 whole = ground->area(0, shape.rows);
  EXPECT_LT(meter.held_bytes, 140 << 20);
  EXPECT_TRUE(samples_of(*ground) == kept);
  EXPECT_TRUE(ground->area(0, 7'000'001) + ground->area(7'000'001, 999'999) == whole);
}

}  // namespace patchcensus
