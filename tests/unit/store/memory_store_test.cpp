#include "store/memory_store.h"

#include <gtest/gtest.h>

#include "base/in_parallel.h"

namespace patchcensus {
namespace {

// The threads of `run` all store nodes of the patch tree.
TEST(MemoryStoreOfManyThreads, KeepsEveryObject) {
  constexpr size_t count = 100'000;
  MemoryStore store;
  std::atomic<size_t> found = 0;
  in_parallel(8, count, [&](const auto& next) {
    while (const auto number = next()) {
      const std::string key = std::to_string(*number);
      if (store.put(key, key) && store.get(key).value_or("") == key) ++found;
    }
  });
  EXPECT_EQ(found, count);
  EXPECT_EQ(store.list("").value().size(), count);
}

}  // namespace
}  // namespace patchcensus
