#include "exec/table_writer.h"

#include <gtest/gtest.h>

#include <numeric>

#include "store/memory_store.h"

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

    size_t seen = 0;
    size_t wrong = 0;
    for (const TablePart& name : table) {
      const PatchPart part = decode_patch_part(store.contents.at(name.key)).value();
      EXPECT_EQ(part.patches, name.patches);
      EXPECT_LT(part.patches, 400'000);
      for_all_rows(part, [&](std::span<const Patch> patches, std::string_view /*region*/) {
        for (const Patch& patch : patches) wrong += patch != batch.at(seen++) ? 1 : 0;
      });
    }
    EXPECT_EQ(seen, size);
    EXPECT_EQ(wrong, 0);
  }
}

}  // namespace patchcensus
