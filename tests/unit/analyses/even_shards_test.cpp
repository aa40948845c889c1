#include "analyses/even_shards.h"

#include <gmock/gmock.h>
#include <cmath>
#include <numeric>
#include <random>

#include "analyses/census/census_workload.h"
#include "analyses/workloads.h"
#include "grid/fill_tiles.h"
#include "store/memory_store.h"

namespace patchcensus {
namespace {

constexpr Rect country{0, 0, 155'000, 155'000};

// A round island that covers half of the map. Its packs cost more or less from year to year.
std::shared_ptr<const PackedMap> island(uint64_t year) {
  Manifest manifest{.info = {.shape = {country.cols, country.rows}, .cell = {.known = false}}};
  std::mt19937 dice(year);
  for (size_t pack = 0; pack < manifest.grid().count(); ++pack) {
    const Rect rect = manifest.grid().rect_of(pack);
    const bool is_sea = std::hypot(rect.col - 66'000, rect.row - 70'000) > 62'000;
    manifest.packs.push_back(
        is_sea ? PackEntry{.uniform = no_data}
               : PackEntry{.size_bytes = 1000, .estimated_patches = dice() % 100'000});
  }
  const auto store = std::make_shared<MemoryStore>();
  const std::string folder = fmt::format("{}/", year);
  store->contents[folder + manifest_name] = encode(manifest);
  return PackedMap::open(store, folder).value();
}

TEST(EvenShards, APlaceHasTheSameHomeInEveryYearWhichNeedsNoManifest) {
  const PlanSettings settings{.pools = 8, .fan_in = 1000};
  for (uint64_t year = 0; year < 5; ++year) {
    const WorkArea area = census_work_area(island(year), country, settings);
    const Plan plan(area, settings);
    for (const Part& leaf : plan.parts_of(plan.root())) {
      const Part home = leaf_at(country, leaf.branch.rect, settings).value();
      ASSERT_EQ(std::pair(home.pool, home.shard), std::pair(leaf.pool, leaf.shard));
    }
  }
}

TEST(EvenShards, PoolsGetAboutEqualWorkThoughHalfOfTheMapIsSea) {
  const PlanSettings settings{.pools = 8, .fan_in = 1000};
  const WorkArea area = census_work_area(island(0), country, settings);
  const Plan plan(area, settings);
  std::vector<double> costs(settings.pools);
  for (const Part& leaf : plan.parts_of(plan.root())) {
    costs[leaf.pool] += leaf.cost;
    const auto holds_it = [&](const Rect& shard) { return shard.contains(leaf.branch.rect); };
    ASSERT_EQ(std::ranges::count_if(plan.shards_of(leaf.pool), holds_it), 1);
  }
  EXPECT_LT(std::ranges::max(costs), 1.25 * std::reduce(costs.begin(), costs.end()) / 8);
}

// No cell is written: the import is told that its leaves found packs of very different costs.
TEST(EvenShards, AVeryLargeMapIsImportedByThePoolsThatWillOwnIt) {
  Workloads workloads(std::make_shared<MemoryStore>(), {});
  const Order order{.kind = import_kind,
                    .request = R"({"synth": {"preset": "planet", "size": [1440000, 576000]}})",
                    .output_folder = "map/"};
  const PlanSettings settings{.pools = 8};
  const auto import = workloads.open(order).value();
  const WorkArea written = import->work_area(settings);

  const PackGrid grid({written.map.cols, written.map.rows});
  PackList packs;
  for (size_t pack = 0; pack < grid.count(); ++pack) {
    const bool is_blank = written.cost_of(grid.rect_of(pack)) < 0.01 || pack % 10 == 0;
    packs.entries[pack] = is_blank ? PackEntry{.uniform = no_data}
                                   : PackEntry{.size_bytes = 1000, .estimated_patches = pack * 9};
  }
  Writer answer;
  write(answer, packs);
  TileSearch().write(answer);
  ASSERT_TRUE(import->conclude(answer.take()));

  const auto map = workloads.open_map("map/").value();
  ASSERT_GE(map->stored_packs(), least_packs_of_a_planet);
  WorkArea counted = census_work_area(map, written.map, settings);
  for (uint32_t pool = 0; pool < settings.pools; ++pool) {
    EXPECT_EQ(Plan(written, settings).shards_of(pool), Plan(counted, settings).shards_of(pool));
  }
  counted.true_cost_of = nullptr;  // With it, a job cuts some of the import's leaves further.
  EXPECT_EQ(Plan(written, settings).root().leaves, Plan(counted, settings).root().leaves);
}

}  // namespace
}  // namespace patchcensus
