#include "analyses/fetch_ahead.h"

#include <gtest/gtest.h>
#include <condition_variable>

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
  fetch_ahead(workloads, order, {5, 5, 10, 10});
  fetch_ahead(workloads, order, {5, 5, 10, 10});
  EXPECT_EQ(store->reads_of_cells, years);
  EXPECT_EQ(bytes_read_by_thread().cache_misses - earlier_misses, years);
}

}  // namespace
}  // namespace patchcensus
