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
  Memo memo(64 << 20);
  for (const Region& region : layer.regions) {
    const auto picked = pick_from_pages(store, memo, set, {&region.name, 1}, reserve_nothing);
    ASSERT_THAT(picked.value().regions, testing::ElementsAre(region));
  }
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
    const std::string sealed = seal("PCpag001", body);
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
