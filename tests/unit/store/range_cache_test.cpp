#include <fmt/format.h>
#include <gtest/gtest.h>
#include <fstream>
#include <list>
#include <random>
#include <thread>

#include "base/bytes.h"
#include "base/memo.h"
#include "store/disk_cache.h"
#include "store/files.h"
#include "store/memory_store.h"
#include "store/read_through.h"
#include "support/scratch_folder.h"

namespace patchcensus {
namespace {

// The disk has room for 8 MiB of ranges, and the memory for none.
class RangeCacheTest : public testing::Test {
 protected:
  static constexpr uint64_t range_bytes = 100'000;

  RangeCacheTest() { disk.keep_ranges_too(); }

  static StoreRange range_of(uint64_t number, const char* map = "maps/a/") {
    return {fmt::format("{}{}", map, number / 4), number % 4 * range_bytes, range_bytes};
  }
  static std::string bytes_of(const StoreRange& range) {
    std::string bytes = name_of_range(range);
    bytes.resize(range.size_bytes, '.');
    return bytes;
  }

  // Whether the cache had it.
  bool ask(const StoreRange& range) {
    const auto found = cache.find(range);
    if (!found) cache.keep(range, bytes_of(range));
    EXPECT_TRUE(!found || *found == bytes_of(range));
    return found.has_value();
  }
  int hits_among(int first, int end, const char* map = "maps/a/") {
    int hits = 0;
    for (int number = first; number < end; ++number) hits += ask(range_of(number, map)) ? 1 : 0;
    return hits;
  }

  // The segments have no names.
  [[nodiscard]] std::vector<std::filesystem::path> segments() const {
    std::vector<std::filesystem::path> found;
    for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code error;
      if (read_symlink(file, error).parent_path() == canonical(folder.path()))
        found.push_back(file);
    }
    return found;
  }

  ScratchFolder folder;
  Memo memory{0};
  DiskCache disk{folder.path(), 16 << 20};
  RangeCache cache{&memory, &disk};
};

TEST_F(RangeCacheTest, WhatWasReadNeedsTheStoreNoMore) {
  Memo roomy(1 << 20);
  for (const RangeCache each : {RangeCache{.memory = &roomy}, cache}) {
    MemoryStore store;
    ASSERT_TRUE(store.put("maps/a/x", "goodbad"));
    const std::vector<StoreRange> ranges{{"maps/a/x", 0, 4}, {"maps/a/x", 4, 3}};
    const auto is_sound = [](size_t, std::string_view bytes) { return bytes != "bad"; };
    std::ignore = read_through(each, store, ranges, is_sound);
    ASSERT_TRUE(store.remove("maps/a/x"));
    const auto again = read_through(each, store, ranges, is_sound);
    EXPECT_EQ(again[0].value(), "good");
    EXPECT_EQ(again[1].error().problem, Problem::not_found);
  }
}

TEST_F(RangeCacheTest, AScanPushesNothingOut) {
  EXPECT_EQ(hits_among(0, 40), 0);
  EXPECT_EQ(hits_among(1000, 1400), 0);
  EXPECT_EQ(hits_among(0, 40), 40);
}

TEST_F(RangeCacheTest, WhatIsAskedForAgainGetsInAndWhatIsInUseStays) {
  hits_among(0, 5);
  for (int first = 1000; first < 1300; first += 5) {
    for (int time = 0; time < 2; ++time) hits_among(first, first + 5);
    ASSERT_EQ(hits_among(first, first + 5), 5);
    ASSERT_EQ(hits_among(0, 5), 5);
  }
}

TEST_F(RangeCacheTest, RangesAndFilesTogetherKeepToTheBudget) {
  for (int file = 0; file < 16; ++file)
    ASSERT_TRUE(disk.put(fmt::format("maps/b/{}", file), std::string(1 << 20, 'x')));
  for (int time = 0; time < 2; ++time) hits_among(0, 300);
  uint64_t of_ranges = 0;
  uint64_t of_files = 0;
  for (const auto& segment : segments()) of_ranges += file_size(segment);
  for (const auto& file : std::filesystem::directory_iterator(folder.path()))
    of_files += file.file_size();
  EXPECT_GT(of_ranges, 6 << 20);
  EXPECT_LE(of_ranges, 8 << 20);
  EXPECT_EQ(of_files, 8 << 20);
}

TEST_F(RangeCacheTest, ADeletedMapLeavesTheDisk) {
  hits_among(0, 3, "maps/gone/");
  hits_among(0, 3);
  EXPECT_TRUE(disk.contents().contains(checksum("maps/gone/")));
  disk.remove_if([](const std::string& key) { return key.starts_with("maps/gone/"); });
  ASSERT_EQ(segments().size(), 1);
  EXPECT_EQ(read_file(segments().front()).value().find("maps/gone/"), std::string::npos);
  EXPECT_EQ(hits_among(0, 3), 3);
  EXPECT_EQ(hits_among(0, 3, "maps/gone/"), 0);
}

TEST_F(RangeCacheTest, DamageIsOnlyAMiss) {
  hits_among(0, 3);
  std::fstream(segments().front()).seekp(range_bytes * 3 / 2) << '!';
  EXPECT_EQ(hits_among(0, 3), 2);
  EXPECT_EQ(hits_among(0, 3), 3);
}

TEST_F(RangeCacheTest, ManyThreadsGetOnlyTheirOwnBytes) {
  std::list<std::jthread> threads;
  for (int seed = 0; seed < 6; ++seed) {
    threads.emplace_back([&, dice = std::mt19937(seed)]() mutable {
      for (int turn = 0; turn < 500; ++turn) ask(range_of(dice() % 200));
      disk.remove_if([](const std::string& /*key*/) { return true; });
    });
  }
}

}  // namespace
}  // namespace patchcensus
