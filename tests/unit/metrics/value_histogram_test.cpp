#include "metrics/value_histogram.h"

#include <gtest/gtest.h>
#include <algorithm>
#include <cmath>
#include <random>

namespace patchcensus {
namespace {

// Of either sign, over many magnitudes or in a tight cluster, and with repeats.
std::vector<double> random_values(std::mt19937_64& dice) {
  const double centre = dice() % 2 == 0 ? 0 : 1e12;
  const uint64_t octaves = 1 + dice() % 90;
  std::vector<double> values(1 + dice() % 600);
  for (double& value : values) {
    value = centre +
            std::ldexp(static_cast<double>(dice() % 41) - 20, static_cast<int>(dice() % octaves));
  }
  return values;
}

// As a chain of tasks would count them, each of which thins what it sends.
ValueHistogram sent_by_tasks(std::span<const double> values, size_t each, size_t bounds) {
  ValueHistogram sum;
  for (size_t first = 0; first < values.size(); first += each) {
    std::vector<CountedValue> own;
    for (const double value : values.subspan(first, std::min(each, values.size() - first))) {
      own.push_back({value, 1});
    }
    ValueHistogram part;
    part.add(own);
    part += sum;
    if (bounds % 2 == 1) part.thin_tails();
    part.thin(bounds);
    Writer out;
    write(out, part);
    const std::string bytes = out.take();
    Reader in(bytes);
    sum = read_value_histogram(in);
    EXPECT_TRUE(in.finished());
    EXPECT_EQ(sum, part);
  }
  return sum;
}

TEST(ValueHistogram, EachRankLiesInItsRangeHoweverItWasThinned) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 dice(seed);
    std::vector<double> values = random_values(dice);
    if (seed % 3 == 0) std::ranges::sort(values);
    const size_t bounds = ValueHistogram::least_bounds + dice() % 40;
    const ValueHistogram histogram = sent_by_tasks(values, 1 + dice() % 200, bounds);
    ASSERT_LE(histogram.size(), bounds);
    ASSERT_EQ(histogram.count(), values.size());
    std::ranges::sort(values);
    for (size_t rank = 0; rank < values.size(); ++rank) {
      const auto [least, most] = histogram.range_of_rank(rank);
      ASSERT_TRUE(least <= values[rank] && values[rank] <= most) << "seed " << seed;
    }
  }
}

TEST(ValueHistogram, ThinningOnceKeepsTheMedianExact) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 dice(seed);
    const std::vector<double> values = random_values(dice);
    const ValueHistogram histogram = sent_by_tasks(values, values.size(), 0);
    EXPECT_TRUE(histogram.range_of_rank(values.size() / 2).is_one_value()) << "seed " << seed;
    EXPECT_TRUE(histogram.range_of_rank((values.size() - 1) / 2).is_one_value()) << "seed " << seed;
  }
}

TEST(ValueHistogram, AFrequentValueStaysExactThoughEachTaskHasAnotherMedian) {
  std::vector<double> values;
  for (int i = 0; i < 10'000; ++i) values.push_back(i % 10 == 0 ? 5000 : i);
  EXPECT_EQ(sent_by_tasks(values, 1000, 128).range_of_rank(5000), (ValueRange{5000, 5000}));
}

}  // namespace
}  // namespace patchcensus
