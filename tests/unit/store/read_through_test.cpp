#include "store/read_through.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <random>

#include "store/forwarding_store.h"
#include "store/memory_store.h"

namespace patchcensus {
namespace {

class StoreThatCountsRanges : public ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;
  std::vector<Result<std::string>> get_ranges(std::span<const StoreRange> ranges) override {
    reads += ranges.size();
    return inner().get_ranges(ranges);
  }
  size_t reads = 0;
};

bool any_bytes(size_t /*range*/, std::string_view /*bytes*/) {
  return true;
}

std::string seeded_bytes(size_t size, std::mt19937& dice) {
  std::string bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>(dice());
  return bytes;
}

TEST(ReadThrough, CloseRangesOfOneObjectTakeOneRead) {
  MemoryStore objects;
  StoreThatCountsRanges store(objects);
  ASSERT_TRUE(store.put("maps/a", std::string(1 << 20, 'a')));
  ASSERT_TRUE(store.put("maps/b", "bbb"));
  const std::vector<StoreRange> ranges{
      {"maps/a", 50'000, 10}, {"maps/b"}, {"maps/a", 0, 10}, {"maps/a", 900'000, 10}};
  EXPECT_EQ(read_through(store, ranges, any_bytes)[1].value(), "bbb");
  EXPECT_EQ(store.reads, 3);
}

TEST(ReadThrough, EachRangeFailsByItself) {
  MemoryStore store;
  ASSERT_TRUE(store.put("maps/a", "goodbad"));
  const std::vector<StoreRange> ranges{
      {"maps/a", 0, 4}, {"maps/a", 4, 3}, {"maps/a", 5, 9}, {"maps/gone", 0, 1}};
  const auto outcomes =
      read_through(store, ranges, [](size_t, std::string_view bytes) { return bytes != "bad"; });
  EXPECT_EQ(outcomes[0].value(), "good");
  EXPECT_EQ(outcomes[1].error().problem, Problem::damaged);
  EXPECT_EQ(outcomes[2].error().problem, Problem::damaged);
  EXPECT_EQ(outcomes[3].error().problem, Problem::not_found);
}

TEST(ReadThrough, AnyRangesMatchThePlainReads) {
  std::mt19937 dice(1);
  MemoryStore store;
  for (const char* key : {"maps/a", "maps/b"})
    ASSERT_TRUE(store.put(key, seeded_bytes(2 << 20, dice)));
  for (int round = 0; round < 20; ++round) {
    std::vector<StoreRange> ranges(dice() % 20);
    for (StoreRange& range : ranges)
      range = {dice() % 2 == 0 ? "maps/a" : "maps/b", dice() % 1'900'000, 1 + dice() % 100'000};
    const auto outcomes = read_through(store, ranges, any_bytes);
    const auto plain = store.get_ranges(ranges);
    for (size_t i = 0; i < ranges.size(); ++i) ASSERT_TRUE(outcomes[i].value() == plain[i].value());
  }
}

}  // namespace
}  // namespace patchcensus
