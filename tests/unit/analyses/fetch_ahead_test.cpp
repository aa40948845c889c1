#include "analyses/fetch_ahead.h"

#include <gtest/gtest.h>
#include <random>
#include <thread>

#include "analyses/whole_query.h"
#include "packed/chores.h"
#include "packed/pack.h"
#include "packed/task_blocks.h"
#include "packed/write_map.h"
#include "store/memory_store.h"
#include "support/scratch_folder.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

constexpr int years = 10;

// Notes each call that would be a round trip to a bucket, with the keys that it asks for.
class RoundsStore final : public Store {
 public:
  Result<std::string> get(const std::string& key) override { return get_range(key, 0, UINT64_MAX); }
  Result<std::string> get_range(const std::string& key, uint64_t offset,
                                uint64_t size_bytes) override {
    return get_ranges(std::array{StoreRange{key, offset, size_bytes}}).front();
  }
  std::vector<Result<std::string>> get_ranges(std::span<const StoreRange> ranges) override {
    if (!ranges.empty()) rounds.emplace_back(ranges.begin(), ranges.end());
    auto outcomes = objects->get_ranges(ranges);
    for (size_t i = 0; i < ranges.size(); ++i) {
      if (is_throttled(ranges[i].key)) outcomes[i] = fail(Problem::unavailable, "Slow down.");
    }
    return outcomes;
  }
  Result<> put(const std::string& key, std::string_view bytes) override {
    return objects->put(key, bytes);
  }
  Result<> remove(const std::string& /*key*/) override { return {}; }
  Result<std::vector<ObjectInfo>> list(const std::string& /*folder*/) override { return {}; }
  Result<std::vector<std::string>> list_folders(const std::string& /*folder*/) override {
    return {};
  }
  [[nodiscard]] size_t puts_at_once() const override { return 8; }

  std::shared_ptr<Store> objects = std::make_shared<MemoryStore>();
  std::vector<std::vector<StoreRange>> rounds;
  std::function<bool(const std::string&)> is_throttled = [](const std::string&) { return false; };
};

TEST(FetchAhead, AFarmsYearsAreFetchedAtOnceAndOnlyOnce) {
  const auto store = std::make_shared<RoundsStore>();
  const auto source = open_synthetic({"typical", {pack_side + 100, 30}}).value();
  Order order{.form = OrderForm::whole_query};
  for (int year = 0; year < years; ++year) {
    order.map_folders.push_back(fmt::format("{}/", year));
    ASSERT_TRUE(write_packed_map(*source, {*store, order.map_folders.back()}, 1));
  }
  const ScratchFolder folder;
  Workloads workloads(store, {std::make_shared<DiskCache>(folder.path(), 1 << 20)});
  const uint64_t earlier_misses = bytes_read_by_thread().cache_misses;
  const auto maps = open_maps_ahead(workloads, order);
  store->rounds.clear();
  for (int task = 0; task < 2; ++task) {
    const TaskBlocks blocks(1 << 20);
    fetch_ahead(workloads, order, std::array{Rect{5, 5, 10, 10}});
  }
  ASSERT_EQ(store->rounds.size(), 1);
  EXPECT_EQ(store->rounds[0].size(), years);
  EXPECT_EQ(bytes_read_by_thread().cache_misses - earlier_misses, years);
}

// A worker with an empty cache, and one pack in a bucket.
class ColdPack : public testing::Test {
 protected:
  // Returns how many bytes that took from the store.
  uint64_t fetch_and_check(const Rect& place) {
    const uint64_t before = bytes_read_by_thread().from_store;
    const auto map = workloads.open_map("map/").value();
    TaskBlocks blocks(1 << 20);
    blocks.fetch(*store, std::array{WantedPack{map, 0, {place}}});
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

// Three years of four packs each. One pack is large, and one too small to have a table.
class ColdQuery : public testing::Test {
 protected:
  static constexpr size_t layers = 3;
  static constexpr int64_t side = pack_side + 900;

  ColdQuery() {
    for (size_t layer = 0; layer < layers; ++layer) {
      // Their cells differ, so that one year cannot pass for another.
      const SynthSpec spec{"typical", {side, side}, layer + 1};
      const std::string name = std::to_string(layer);
      EXPECT_TRUE(write_packed_map(*open_synthetic(spec).value(),
                                   {.store = *store, .folder = name + "/", .with_tables = true},
                                   1));
      order.map_folders.push_back(name + "/");
      order.layers.push_back({name});
    }
  }

  void start_worker(uint64_t memory_bytes, uint64_t disk_bytes) {
    memory.set_budget(0);  // A new worker remembers nothing.
    memory.set_budget(memory_bytes);
    const auto disk =
        std::make_shared<DiskCache>(folder.path() / std::to_string(++workers), disk_bytes);
    worker.emplace(store, WorkerCache{disk, false, &memory});
  }

  // A new thread holds no blocks.
  Result<std::vector<std::string>> ask(Workloads& workloads, const Rect& window, int depth = 0) {
    Json request{{"window", {window.col, window.row, window.cols, window.rows}}};
    if (depth > 0) request["edge_depth"] = depth;
    order.request = request.dump();
    store->rounds.clear();
    Result<Product> product;
    std::jthread([&] {
      LeafWatch watch;
      product = workloads.run_leaf(order, {}, {{0, 0, side, side}}, watch);
    }).join();
    TRY(product);
    TRY_ASSIGN(const Outcome outcome, outcome_of_query(layers, product->bytes));
    std::vector<std::string> documents;
    for (const LayerResult& layer : outcome.layers) documents.push_back(layer.document);
    return documents;
  }

  void expect_the_plain_answer(const Rect& window, int depth = 0) {
    Workloads plain(store->objects, {});
    const auto expected = ask(plain, window, depth);
    const auto found = ask(worker.value(), window, depth);
    ASSERT_TRUE(expected) << expected.error().message;
    ASSERT_TRUE(found) << found.error().message;
    EXPECT_NE(expected->front(), expected->back());
    EXPECT_TRUE(*found == *expected) << to_string(window);
  }

  const Rect corner{pack_side - 300, pack_side - 300, 600, 600};
  std::shared_ptr<RoundsStore> store = std::make_shared<RoundsStore>();
  Order order{.kind = census_kind, .form = OrderForm::whole_query};
  ScratchFolder folder;
  Memo memory{0};
  int workers = 0;
  std::optional<Workloads> worker;
};

TEST_F(ColdQuery, TakesThreeRoundTripsThoughNoCacheHasRoom) {
  start_worker(/*memory_bytes=*/0, /*disk_bytes=*/1);
  expect_the_plain_answer(corner);
  ASSERT_EQ(store->rounds.size(), 3);
  EXPECT_EQ(store->rounds[0].size(), layers);
  for (const StoreRange& each : store->rounds[1]) EXPECT_TRUE(each.key.ends_with(table_ending));
  expect_the_plain_answer(corner);
  EXPECT_EQ(store->rounds.size(), 2);
}

TEST_F(ColdQuery, FetchedBlocksGiveThePlainAnswer) {
  std::mt19937 dice(1);
  const auto below = [&](int64_t end) { return static_cast<int64_t>(dice() % end); };
  for (const uint64_t memory_bytes : {0, 200'000, 64 << 20}) {
    for (const uint64_t disk_bytes : {1, 64 << 20}) {
      start_worker(memory_bytes, disk_bytes);
      for (int turn = 0; turn < 6; ++turn) {
        // The last covers over half of a pack, which is then read whole.
        const int64_t size = turn == 5 ? 3500 : 100 + below(1500);
        const int64_t reach = turn % 2 == 0 ? size : side - size;
        const auto start = [&] { return side - size - below(reach); };
        expect_the_plain_answer({start(), start(), size, size}, static_cast<int>(below(3)));
        EXPECT_LE(store->rounds.size(), turn == 0 ? 3 : 2);
      }
    }
  }
}

TEST_F(ColdQuery, AThrottledReadFailsTheTaskAndTheNextTryFetchesOnlyThat) {
  for (const char* ending : {".table", ".cells"}) {
    start_worker(/*memory_bytes=*/64 << 20, /*disk_bytes=*/64 << 20);
    store->is_throttled = [&](const std::string& key) {
      return key.starts_with("1/0-") && key.ends_with(ending);
    };
    const auto answer = ask(worker.value(), corner);
    ASSERT_FALSE(answer);
    EXPECT_EQ(answer.error().problem, Problem::unavailable);
    EXPECT_EQ(store->rounds.size(), 3);
    store->is_throttled = [](const std::string&) { return false; };
    expect_the_plain_answer(corner);
    ASSERT_FALSE(store->rounds.empty());
    for (const StoreRange& each : store->rounds.back())
      EXPECT_TRUE(each.key.starts_with("1/0-") && !each.is_whole()) << each.key;
  }
}

TEST_F(ColdQuery, ADamagedManifestIsNamed) {
  start_worker(/*memory_bytes=*/0, /*disk_bytes=*/1);
  ASSERT_TRUE(store->put(std::string("1/") + manifest_name, "damaged"));
  const auto answer = ask(worker.value(), corner);
  ASSERT_FALSE(answer);
  EXPECT_EQ(answer.error().problem, Problem::damaged);
  EXPECT_NE(answer.error().message.find(std::string("1/") + manifest_name), std::string::npos);
}

TEST_F(ColdPack, ATaskHoldsNoMoreThanItsRoom) {
  TaskBlocks blocks(20'000);
  const Rect place{256, 256, 2000, 2000};
  blocks.fetch(*store, std::array{WantedPack{workloads.open_map("map/").value(), 0, {place}}});
  EXPECT_GT(blocks.held_bytes(), 0);
  EXPECT_LE(blocks.held_bytes(), 20'000);
  EXPECT_EQ(fetch_and_check(place), 0);
}

}  // namespace
}  // namespace patchcensus
