#include "exec/table_writer.h"

#include <gtest/gtest.h>

#include <numeric>

#include "store/memory_store.h"
#include "support/parquet_file.h"

namespace patchcensus {

TEST(TableWriter, CutsAHugeBatchIntoPartsThatANodeCanAffordToSend) {
  constexpr size_t size = 1'000'001;
  std::vector<uint32_t> first(size);
  std::iota(first.begin(), first.end(), 0);
  const std::vector<uint32_t> ones(size, 1);
  const std::vector<uint32_t> twos(size, 2);
  const std::vector<uint64_t> ground(first.begin(), first.end());
  for (const uint64_t* sums : {ground.data(), static_cast<const uint64_t*>(nullptr)}) {
    const PatchBatch batch{7,           0,           size, first.data(), ones.data(),
                           twos.data(), ones.data(), sums, sums};
    MemoryStore store;
    const std::string folder = "results/";
    TableWriter writer(store, folder, {});
    std::vector<TablePart> table;
    ASSERT_TRUE(writer.add(batch) && writer.finish(table));
    ASSERT_TRUE(store_footer(store, folder, {}, table));

    std::string file(parquet_magic);
    for (const TablePart& part : table) {
      EXPECT_LT(part.group.rows, 400'000);
      file += unseal(table_part_tag, store.contents.at(part.key)).value();
    }
    std::string expected = csv_header(patch_schema({}));
    for_all_patches(batch,
                    [&](std::span<const Patch> patches) { expected += csv_of(patches, {}); });
    EXPECT_TRUE(csv_of_parquet(file) == expected);
  }
}

}  // namespace patchcensus
