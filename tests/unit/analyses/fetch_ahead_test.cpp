#include "analyses/fetch_ahead.h"

#include <gtest/gtest.h>
#include <condition_variable>

#include "packed/chores.h"
#include "packed/pack.h"
#include "packed/write_map.h"
#include "store/memory_store.h"
#include "support/scratch_folder.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

constexpr int years = 10;

// It gives out no cells until those of all years have been asked for.
class GatheringStore final : public Store {
 public:
  Result<std::string> get(const std::string& key) override {
    if (!key.ends_with(".cells")) return objects_.get(key);
    std::unique_lock lock(mutex_);
    ++reads_of_cells;
    asked_.notify_all();
    EXPECT_TRUE(asked_.wait_until(lock, deadline_, [&] { return reads_of_cells >= years; }));
    return objects_.get(key);
  }
  Result<> put(const std::string& key, std::string_view bytes) override {
    return objects_.put(key, bytes);
  }
  Result<> remove(const std::string& /*key*/) override { return {}; }
  Result<std::vector<ObjectInfo>> list(const std::string& /*folder*/) override { return {}; }
  Result<std::vector<std::string>> list_folders(const std::string& /*folder*/) override {
    return {};
  }
  [[nodiscard]] size_t puts_at_once() const override { return 8; }

  int reads_of_cells = 0;

 private:
  MemoryStore objects_;
  std::mutex mutex_;
  std::condition_variable asked_;
  std::chrono::steady_clock::time_point deadline_ =
      std::chrono::steady_clock::now() + std::chrono::minutes(2);
};

TEST(FetchAhead, AFarmsYearsAreFetchedAtOnceAndOnlyOnce) {
  const auto store = std::make_shared<GatheringStore>();
  const auto source = open_synthetic({"typical", {pack_side + 100, 30}}).value();
  Order order{.form = OrderForm::whole_query};
  for (int year = 0; year < years; ++year) {
    order.map_folders.push_back(fmt::format("{}/", year));
    ASSERT_TRUE(write_packed_map(*source, {*store, order.map_folders.back()}, 1));
  }
  const ScratchFolder folder;
  Workloads workloads(store, {std::make_shared<DiskCache>(folder.path(), 1 << 20)});
  const uint64_t earlier_misses = bytes_read_by_thread().cache_misses;
  open_maps_ahead(workloads, order);
  const std::array farm{Rect{5, 5, 10, 10}};
  fetch_ahead(workloads, order, farm);
  fetch_ahead(workloads, order, farm);
  EXPECT_EQ(store->reads_of_cells, years);
  EXPECT_EQ(bytes_read_by_thread().cache_misses - earlier_misses, years);
}

// A worker with an empty cache, and one pack in a bucket.
class ColdPack : public testing::Test {
 protected:
  // Returns how many bytes that took from the store.
  uint64_t fetch_and_check(const Rect& place) {
    const uint64_t before = bytes_read_by_thread().from_store;
    const auto map = workloads.open_map("map/").value();
    EXPECT_TRUE(map->fetch_parts(0, std::array{place}));
    Cells found;
    Cells expected;
    EXPECT_TRUE(map->read(place, found) && source->read(place, expected));
    size_t wrong = 0;
    for (size_t i = 0; i < place.cell_count(); ++i) {
      wrong += found.palette[found.data()[i]] != expected.palette[expected.data()[i]] ? 1 : 0;
    }
    EXPECT_EQ(wrong, 0);
    return bytes_read_by_thread().from_store - before;
  }

  std::shared_ptr<Store> store = std::make_shared<MemoryStore>();
  std::shared_ptr<const CellSource> source = open_synthetic({"typical", {pack_side, 3000}}).value();
  PackEntry pack =
      write_packed_map(*source, {.store = *store, .folder = "map/", .with_tables = true}, 1)
          .value()
          .packs[0];
  std::string table = "map/" + pack_name(0, pack.checksum) + table_ending;
  ScratchFolder folder;
  Memo memory{64 << 20};
  std::shared_ptr<Chores> chores = std::make_shared<Chores>();
  Workloads workloads{
      store, {std::make_shared<DiskCache>(folder.path(), 64 << 20), false, &memory, chores}};
};

TEST_F(ColdPack, SmallPlacesTakeOnlyTheirBlocksUntilThePackIsBusy) {
  EXPECT_LT(fetch_and_check({1300, 1300, 30, 30}), pack.size_bytes / 30);
  EXPECT_EQ(fetch_and_check({1400, 1400, 30, 30}), 0);
  EXPECT_LT(fetch_and_check({3800, 2700, 296, 300}), pack.size_bytes / 5);
  EXPECT_FALSE(chores->take(Chores::fetch));
  EXPECT_LT(fetch_and_check({0, 0, 30, 30}), pack.size_bytes / 30);
  chores->take(Chores::fetch).value().work();
  EXPECT_TRUE(workloads.find_map("map/")->has_cached(0, PackFile::cells));
}

TEST_F(ColdPack, WithoutItsTableThePackIsReadWhole) {
  ASSERT_TRUE(store->remove(table));
  EXPECT_EQ(fetch_and_check({1300, 1300, 30, 30}), pack.size_bytes);
}

TEST_F(ColdPack, ABlockThatIsNotWhereItsTableSaysIsNotBelieved) {
  PackTable places = decode_table(store->get(table).value(), source->info().rect(), pack).value();
  places[17] = {places[18].offset, places[18].size_bytes, places[17].checksum};
  ASSERT_TRUE(store->put(table, encode_table(places, pack)));
  EXPECT_GT(fetch_and_check({256, 256, 256, 256}), pack.size_bytes);
}

}  // namespace
}  // namespace patchcensus
