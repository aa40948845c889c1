#include "metrics/value_histogram.h"

#include <gtest/gtest.h>
#include <algorithm>
#include <cmath>
#include <random>

namespace patchcensus {
namespace {

// Of either sign, over many magnitudes or in a tight cluster, and with repeats.
std::vector<uint64_t> random_keys(std::mt19937_64& dice) {
  const double centre = dice() % 2 == 0 ? 0 : 1e12;
  const uint64_t octaves = 1 + dice() % 90;
  std::vector<uint64_t> keys(1 + dice() % 400);
  for (uint64_t& key : keys) {
    const double offset =
        std::ldexp(static_cast<double>(dice() % 41) - 20, static_cast<int>(dice() % octaves));
    key = sortable_key(centre + offset);
  }
  return keys;
}

TEST(ValueHistogram, AnyGroupingAndOrderGivesTheSameBuckets) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 dice(seed);
    const size_t buckets = 4 + dice() % 60;
    ValueHistogram whole(buckets);
    std::vector<ValueHistogram> parts(1 + dice() % 6, whole);
    for (const uint64_t key : random_keys(dice)) {
      whole.add(key, 3, {});
      parts[dice() % parts.size()].add(key, 3, {});
    }
    ValueHistogram sum;
    for (const ValueHistogram& part : parts) {
      Writer out;
      write(out, part);
      const std::string bytes = out.take();
      Reader in(bytes);
      sum += read_value_histogram(in);
      ASSERT_TRUE(in.finished());
    }
    ASSERT_TRUE(sum == whole) << "seed " << seed;
  }
}

TEST(ValueHistogram, LookingAgainWithinABucketFindsAnyRankExactly) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 dice(seed);
    std::vector<uint64_t> keys = random_keys(dice);
    const uint64_t rank = dice() % keys.size();
    KeyRange range;
    for (int pass = 0; range.first != range.last; ++pass) {
      ASSERT_LT(pass, 64) << "seed " << seed;
      ValueHistogram histogram(ValueHistogram::least_buckets);
      for (const uint64_t key : keys) histogram.add(key, 1, range);
      ASSERT_EQ(histogram.count(), keys.size());
      range = histogram.bucket_of_rank(rank).value();
    }
    std::ranges::sort(keys, {}, value_of_key);
    ASSERT_EQ(range.first, keys[rank]) << "seed " << seed;
  }
}

}  // namespace
}  // namespace patchcensus
