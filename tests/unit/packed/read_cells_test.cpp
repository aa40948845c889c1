#include <gtest/gtest.h>
#include <fstream>
#include <random>
#include <thread>

#include "base/memo.h"
#include "packed/packed_map.h"
#include "packed/write_map.h"
#include "store/files.h"
#include "store/memory_store.h"
#include "support/scratch_folder.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

class ReadCells : public testing::Test {
 protected:
  ReadCells() { EXPECT_TRUE(write_packed_map(*source, {*store, "map/"}, 1)); }

  void open(uint64_t disk_bytes) {
    cache = std::make_shared<DiskCache>(folder.path(), disk_bytes);
    map = PackedMap::open(store, "map/", cache).value();
    map->join_worker({.memory = &memory});
  }

  // Checks them too. A new thread holds no pack.
  BytesRead read(const Rect& rect) {
    Cells cells;
    BytesRead count;
    std::jthread([&] {
      EXPECT_TRUE(map->read(rect, cells));
      count = bytes_read_by_thread();
    }).join();
    Cells expected;
    EXPECT_TRUE(source->read(rect, expected));
    size_t wrong_cells = 0;
    for (size_t i = 0; i < rect.cell_count(); ++i) {
      wrong_cells += cells.palette[cells.data()[i]] != expected.palette[expected.data()[i]];
    }
    EXPECT_EQ(wrong_cells, 0) << to_string(rect);
    return count;
  }

  const Rect farm{300, 300, 20, 20};
  const Rect other_farm{600, 300, 20, 20};
  std::shared_ptr<const CellSource> source = open_synthetic({"typical", {1024, 1024}}).value();
  std::shared_ptr<MemoryStore> store = std::make_shared<MemoryStore>();
  ScratchFolder folder;
  Memo memory{16 << 20};
  std::shared_ptr<DiskCache> cache;
  std::unique_ptr<PackedMap> map;
};

TEST_F(ReadCells, AFarmReadsOnlyItsOwnBlockOfAPackThatWasCheckedOnce) {
  open(1 << 20);
  const uint64_t pack_bytes = read(farm).from_store;
  const BytesRead next = read(other_farm);
  EXPECT_EQ(next.from_store, 0);
  EXPECT_LT(next.from_cache, pack_bytes / 8);
}

TEST_F(ReadCells, ABusyBlockNeedsNoFile) {
  open(1 << 20);
  for (int i = 0; i < 3; ++i) read(farm);
  store->contents.clear();
  cache->remove(map->key_of(0));
  EXPECT_EQ(read(farm).cache_misses, 0);
}

TEST_F(ReadCells, ALostFileIsFetchedAgain) {
  open(1 << 20);
  read(farm);
  cache->remove(map->key_of(0));
  EXPECT_EQ(read(other_farm).cache_misses, 1);
  EXPECT_TRUE(map->has_cached(0, PackFile::cells));
}

TEST_F(ReadCells, TheMemoryKeepsAPackForWhichTheDiskHasNoRoom) {
  open(1);
  EXPECT_EQ(read(farm).cache_misses, 1);
  EXPECT_EQ(read(other_farm).cache_misses, 0);
}

TEST_F(ReadCells, NoDamageToACachedFileChangesACell) {
  memory.set_budget(40'000);  // The tables, and a few blocks.
  open(1 << 20);
  std::mt19937 dice(1);
  const auto below = [&](size_t end) { return static_cast<int64_t>(dice() % end); };
  uint64_t fetches = 0;
  for (int round = 0; round < 100; ++round) {
    fetches += read({below(700), below(700), 1 + below(300), 1 + below(300)}).cache_misses;
    for (const auto& file : std::filesystem::directory_iterator(folder.path())) {
      std::string bytes = read_file(file).value();
      if (round % 10 == 0) bytes.resize(1 + below(bytes.size()));
      char& byte = bytes[below(bytes.size())];
      byte = static_cast<char>(byte ^ 1 << below(8));
      std::ofstream(file.path(), std::ios::binary) << bytes;
    }
  }
  EXPECT_GT(fetches, 5);
}

}  // namespace
}  // namespace patchcensus
