#include "analyses/even_shards.h"

#include <gmock/gmock.h>

#include "analyses/census/census_workload.h"
#include "analyses/workloads.h"
#include "store/memory_store.h"

namespace patchcensus {
namespace {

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
