#include "base/block_cache.h"

#include <gmock/gmock.h>
#include <malloc.h>

namespace patchcensus {
namespace {

BlockCache::Block from_malloc(size_t bytes) {
  void* const address = std::malloc(bytes);
  return {address, malloc_usable_size(address)};
}

TEST(BlockCache, NeverGivesABlockThatIsTooSmall) {
  for (size_t kept_bytes = 1; kept_bytes < 4200; kept_bytes += 7) {
    BlockCache cache;
    const BlockCache::Block kept = from_malloc(kept_bytes);
    if (!BlockCache::keep(kept)) std::free(kept.address);
    for (size_t wanted = kept.usable_bytes + 1; wanted < kept.usable_bytes + 40; ++wanted) {
      ASSERT_EQ(BlockCache::take(wanted).address, nullptr);
    }
  }
}

TEST(BlockCache, KeepsTwoMebibytesAndGivesThemBack) {
  BlockCache cache;
  size_t kept = 0;
  BlockCache::Block block = from_malloc(1000);
  for (; BlockCache::keep(block); block = from_malloc(1000)) ++kept;
  std::free(block.address);
  size_t taken = 0;
  for (; (block = BlockCache::take(1000)).address != nullptr; ++taken) std::free(block.address);
  EXPECT_NEAR(kept, 2098, 40);
  EXPECT_NEAR(taken, kept, 40);
}

}  // namespace
}  // namespace patchcensus
