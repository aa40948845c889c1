#include "metrics/exact.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>
#include <cmath>
#include <random>

#include "metrics/size_batch.h"

namespace patchcensus {

TEST(PortableLog, IsWithinAFewLastPlacesOfTheLibrarys) {
  std::mt19937_64 dice;
  EXPECT_EQ(portable_log(1), 0);
  for (int i = 0; i < 200'000; ++i) {
    const double x = std::ldexp(std::uniform_real_distribution(0.5, 2.0)(dice), i % 121 - 60);
    ASSERT_DOUBLE_EQ(portable_log(x), std::log(x)) << x;
  }
}

TEST(Conversions, GiveWhatCastsGive) {
  std::mt19937_64 dice;
  for (int i = 0; i < 1'000'000; ++i) {
    const uint64_t n = dice() >> i % 64;
    ASSERT_EQ(as_double(n), static_cast<double>(n)) << n;
    const double x = std::ldexp(std::uniform_real_distribution(-1.0, 1.0)(dice), i % 66 - 2);
    ASSERT_EQ(whole_part(x), static_cast<int64_t>(x)) << x;
  }
}

TEST(LeastPerimeter, StepsAtSquaresAndNearSquares) {
  for (const uint64_t side : {1ULL, 2ULL, 7ULL, 346'410ULL, 2'000'000'011ULL}) {
    EXPECT_EQ(least_perimeter(side * side), 4 * side);
    EXPECT_EQ(least_perimeter(side * side + 1), 4 * side + 2);
    EXPECT_EQ(least_perimeter(side * (side + 1)), 4 * side + 2);
    EXPECT_EQ(least_perimeter(side * (side + 1) + 1), 4 * side + 4);
    EXPECT_EQ(least_perimeter(side * (side + 2)), 4 * side + 4);
  }
}

TEST(ScaledCovariance, KeepsASmallSpreadAmongHugeValues) {
  constexpr uint64_t huge = uint64_t{1} << 62;
  WideSum squares;
  squares.add_product(huge, Int128{huge} * 1000);
  squares.add_product(huge + 2, Int128{huge + 2} * 1000);
  const Int128 sum = Int128{2000} * (huge + 1);
  EXPECT_EQ(scaled_covariance(2000, squares, sum, sum), 2000.0 * 2000);
}

TEST(WideSum, HoldsProductsOfEitherSignBeyond128Bits) {
  constexpr Int128 huge = (Int128{1} << 94) + 1;
  WideSum sum;
  sum.add_product(huge, -huge);
  EXPECT_EQ(to_double(sum), -0x1p188);
  WideSum nearly;
  nearly.add_product(1 - huge, -1 - huge);
  sum += nearly;
  EXPECT_EQ(to_double(sum), -1);
}

// strtod rounds correctly, and shares nothing with our code.
TEST(WideSum, BecomesTheNearestDouble) {
  std::mt19937_64 dice;
  for (int i = 0; i < 300'000; ++i) {
    // Two in three are a tie, or lie one beside a tie.
    const uint64_t top = i % 3 == 0 ? dice() >> 1 : (dice() >> 10 | uint64_t{1} << 53 | 1);
    const int shift = static_cast<int>(dice() % 127);
    const Int128 rest = i % 3 == 0 ? dice() >> dice() % 64 : Int128{dice() % 3} - 1;
    WideSum sum = WideSum::of(rest);
    WideSum negative = WideSum::of(-rest);
    sum.add_product(top, Int128{1} << shift);
    negative.add_product(top, -(Int128{1} << shift));
    const std::string digits = fmt::format("0x{:x}{:016x}", sum.high, sum.low);
    const double nearest = std::strtod(digits.c_str(), nullptr);
    ASSERT_EQ(to_double(sum), nearest) << digits;
    ASSERT_EQ(to_double(negative), -nearest) << digits;
    ASSERT_EQ(scaled_covariance(uint64_t{1} << 63, sum, 0, 0), nearest * 0x1p63) << digits;
  }
}

TEST(MeasurePatchSizes, GivesTheBitsOfOneAtATimeOnEveryTarget) {
  std::mt19937_64 dice;
  for (const uint64_t most_times : {1, 1023, 1500, 1'000'000}) {
    const SizeMetrics size_metrics({0.3, 0.3}, uint64_t{1} << 60);
    std::vector<RepeatedPatchSize> patch_sizes;
    ClassTotals expected;
    for (int i = 0; i < 700; ++i) {
      const uint64_t cells = 1 + (dice() >> (30 + dice() % 34));
      patch_sizes.push_back(
          {cells, least_perimeter(cells) + dice() % cells / 2 * 2, 1 + dice() % most_times});
      expected.add({cells, patch_sizes.back().perimeter_faces}, patch_sizes.back().times,
                   size_metrics);
    }
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      ClassTotals found;
      measure_patch_sizes(patch_sizes, size_metrics, found);
      hwy::SetSupportedTargetsForTest(0);
      EXPECT_EQ(found, expected) << hwy::TargetName(target);
    }
  }
}

TEST(Conservation, NoticesAPartCountedTwiceAndASeamSubtractedTwice) {
  const Summary region{.rect = {0, 0, 2, 1}};
  const auto totals_with = [](uint64_t faces) {
    Totals totals{.edges = {{{7, no_data}, {6, 2}}}};
    totals.classes[7].add({2, faces}, 1, SizeMetrics({}, 2));
    return totals;
  };
  Totals totals = totals_with(6);
  EXPECT_TRUE(is_conserved(region, totals));
  EXPECT_FALSE(is_conserved(region, totals_with(4)));
  totals += totals_with(6);
  EXPECT_FALSE(is_conserved(region, totals));
}

}  // namespace patchcensus
