#include "regions/paged_set.h"

#include <gmock/gmock.h>
#include <random>

#include "base/bytes.h"
#include "regions/box.h"
#include "store/memory_store.h"

namespace patchcensus {
namespace {

RegionLayer farms(int count) {
  RegionLayer layer{"EPSG:5070"};
  for (int i = 0; i < count; ++i) {
    const Vertex corner{i * 37 % 211 * 0.1, i % 307 * 0.3};
    const Box box{corner, {corner.x + 1, corner.y + 1}};
    layer.regions.push_back({std::to_string(i), {Polygon{box.outline()}}, i % 5 == 0});
    if (i % 97 == 3) mark_as_flawed(layer.regions.back(), "It is bent.");
  }
  return layer;
}

TEST(PagedSet, EachRegionComesBackWholeAndByItsName) {
  const RegionLayer layer = farms(40'000);
  MemoryStore store;
  const auto written = write_pages(store, "set/", layer, "name", Features::polygons, 1);
  const PagedSet set = decode_paged_set(encode(written.value())).value();
  ASSERT_GT(set.names.size(), 1);
  EXPECT_TRUE(read_pages(store, set, set.pages).value().regions == layer.regions);
  PageCache cache;
  for (const Region& region : layer.regions) {
    const auto picked = pick_from_pages(store, cache, set, {&region.name, 1}, reserve_nothing);
    ASSERT_THAT(picked.value().regions, testing::ElementsAre(region));
  }
}

TEST(PagedSet, OfASetTooLargeToKeepAPickReadsOnlyItsOwnBytesAndChecksThem) {
  const RegionLayer layer = farms(3'000);
  MemoryStore store;
  const PagedSet set = write_pages(store, "", layer, "name", Features::polygons, 1).value();
  for (const SetPage& page : set.pages) store.contents[page.name()].front() = '?';
  PageCache cache{Memo(100 << 10)};
  size_t reads = 0;
  const auto pick = [&](const std::string& name) {
    return pick_from_pages(store, cache, set, {&name, 1}, reserve_nothing, [&] { ++reads; });
  };
  for (int round = 0; round < 2; ++round) {
    for (const Region& region : layer.regions)
      ASSERT_THAT(pick(region.name).value().regions, testing::ElementsAre(region));
  }
  EXPECT_EQ(reads, set.names.size() + layer.regions.size());

  cache.regions.set_budget(0);
  for (const SetPage& page : set.pages) store.contents[page.name()][page.size_bytes / 2] ^= 1;
  const auto is_refused = [&](const Region& region) { return !pick(region.name); };
  EXPECT_EQ(std::ranges::count_if(layer.regions, is_refused), set.pages.size());
}

TEST(PagedSet, AForgedPageGivesNoRingThatPlacingCannotTake) {
  MemoryStore store;
  const PagedSet set = write_pages(store, "", farms(200), "", Features::polygons, 1).value();
  std::mt19937_64 dice(1);
  int refused = 0;
  for (int round = 0; round < 5'000; ++round) {
    SetPage page = set.pages[dice() % set.pages.size()];
    std::string body = read_page(store, "", page).value();
    body[dice() % body.size()] = static_cast<char>(round % 2 == 0 ? round / 2 : 0);
    const std::string sealed = seal("PCpag002", body);
    page.checksum = seal_of(sealed);
    store.contents[page.name()] = sealed;
    const auto layer = read_pages(store, set, {&page, 1});
    refused += layer ? 0 : 1;
    for (const Region& region : layer.value_or(RegionLayer()).regions) {
      for (const Polygon& polygon : region.polygons) {
        ASSERT_FALSE(polygon.empty());
        for (const Ring& ring : polygon) ASSERT_TRUE(check_ring("", ring)) << "round " << round;
      }
    }
  }
  EXPECT_GT(refused, 100);
}

}  // namespace
}  // namespace patchcensus
