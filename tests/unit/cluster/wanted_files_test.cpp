#include "cluster/wanted_files.h"

#include <gmock/gmock.h>

#include "analyses/even_shards.h"
#include "cluster/dispatcher.h"
#include "packed/write_map.h"
#include "store/memory_store.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

// Three years, of two shards with two packs each, and one pool of four workers.
class Series : public testing::Test {
 protected:
  Series() {
    const auto source = open_synthetic({"typical", {rect.cols, rect.rows}}).value();
    for (const std::string folder : {"a/", "b/", "c/"}) {
      EXPECT_TRUE(write_packed_map(*source, {*store, folder}, 1));
      maps.push_back({PackedMap::open(store, folder).value(), {folder}});
    }
  }

  [[nodiscard]] WantedFiles wanted_by(const std::string& worker) const {
    Assignment assignment{.share = {1, {0}}};
    for (const auto& map : maps) assignment.maps.newest.push_back({map.rank.folder, rect});
    for (const std::string& name : workers) {
      if (name != worker) assignment.partners.push_back({0, name, name});
    }
    return {maps, assignment, worker, /*is_cache_shared=*/false};
  }

  [[nodiscard]] std::string home_of(const Rect& place, const std::string& warm_worker = "",
                                    MapWarmth warmth = {}) const {
    LivePools pools{1, {}, {{"former", "former"}}};
    for (const std::string& name : workers) pools.workers.push_back({name, name, 1, {0}});
    for (LiveWorker& worker : pools.workers) {
      if (worker.name == warm_worker) worker.warmth = {warmth};
    }
    const Part leaf = leaf_at(rect, place, {}).value();
    return candidates_for(pools, leaf, checksum("a/"), /*needs_cache=*/true, 0).homes.front()->name;
  }

  const Rect rect{0, 0, 4 * pack_side, 512};
  const Rect farm{0, 0, 5, 5};
  const std::vector<std::string> workers{"0", "1", "2", "3"};
  std::shared_ptr<Store> store = std::make_shared<MemoryStore>();
  std::vector<WantedFiles::Map> maps;
};

TEST_F(Series, MapsInUseComeFirstAndThenTheOthersAndThenThePacksAround) {
  maps[0].rank.is_used = true;
  const WantedFiles wanted = wanted_by(home_of(farm));
  std::string list;
  for (size_t place = 0; const WantedFile& file : wanted.files()) {
    if (place++ == wanted.first_spare()) list += "| ";
    if (file.copy == 0)
      list +=
          fmt::format("{}{}{} ", "abc"[file.map], file.pack, "CBIX"[static_cast<int>(file.kind)]);
  }
  EXPECT_EQ(list, "a0C a1C a0I a1I a2B | b0C b1C c0C c1C b0I b1I c0I c1I b2B c2B a2C b2C c2C ");
}

TEST_F(Series, AMapHasTwoCopiesUntilAJobUsesIt) {
  maps[1].rank.has_had_jobs = true;
  std::vector<int> copies(maps.size());
  for (const std::string& worker : workers) {
    const WantedFiles wanted = wanted_by(worker);
    for (const WantedFile& file : wanted.files()) {
      copies[file.map] += file.kind == PackFile::index && file.pack == 0 ? 1 : 0;
    }
  }
  EXPECT_THAT(copies, testing::ElementsAre(2, 4, 2));
}

TEST_F(Series, AFarmGoesToWhoeverHasItsCellsWhileItsKeeperIsCold) {
  const PackedMap& map = *maps[0].packed;
  const MapWarmth warmth =
      wanted_by("former").count({checksum(map.key_of(0)), checksum(map.key_of(1))}).front();
  EXPECT_EQ(home_of(farm, "former", warmth), "former");
  EXPECT_NE(home_of({3 * pack_side, 0, 5, 5}, "former", warmth), "former");
}

}  // namespace
}  // namespace patchcensus
