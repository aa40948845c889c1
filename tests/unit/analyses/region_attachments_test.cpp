#include "analyses/regions/region_attachments.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

#include "store/memory_store.h"
#include "support/scratch_folder.h"

namespace patchcensus {
namespace {

constexpr Rect window{0, 0, 1000, 1000};

Region disc(std::string name, Vertex centre, double radius) {
  constexpr int vertices = 1000;
  Ring ring;
  for (int i = 0; i <= vertices; ++i) {
    const double angle = 2 * std::numbers::pi * (i % vertices) / vertices;
    ring.push_back({centre.x + radius * std::cos(angle), centre.y + radius * std::sin(angle)});
  }
  return {std::move(name), {{ring}}};
}

RegionSet rings(int count) {
  std::vector<Region> regions;
  regions.reserve(count);
  for (int i = 0; i < count; ++i) regions.push_back(disc("wide", {500, 500}, 400 - i));
  return {std::move(regions), window};
}

class RegionAttachments : public testing::Test {
 protected:
  std::vector<std::string> attach(const std::vector<Rect>& rects, size_t budget_bytes) {
    std::vector<Part> parts;
    parts.reserve(rects.size());
    for (const Rect& rect : rects) parts.push_back({{rect}});
    return attach_regions(set_, {window}, parts, budget_bytes, store_, "job/").value();
  }

  Result<RegionSet> open(const std::string& attachment) {
    return attached_regions(attachment, window, store_, "job/");
  }

  RegionSet set_{
      {disc("north", {100, 100}, 50), disc("wide", {500, 500}, 500), disc("south", {900, 900}, 50)},
      window};
  MemoryStore store_;
};

TEST_F(RegionAttachments, ATaskGetsOnlyTheRegionsAndVerticesNearIt) {
  const auto attachments = attach({{800, 800, 200, 200}, {450, 450, 100, 100}}, 1 << 20);
  const RegionSet corner = open(attachments[0]).value();
  EXPECT_FALSE(corner.holds(0));
  EXPECT_EQ(corner.name_of(2), "south");
  EXPECT_EQ(corner.box_of(1), set_.box_of(1));
  EXPECT_EQ(corner.size(), 3);
  EXPECT_LT(count_vertices(open(attachments[1]).value().regions()), 10);
  EXPECT_THAT(store_.contents, testing::IsEmpty());
}

TEST_F(RegionAttachments, WhatExceedsTheBudgetGoesThroughTheStore) {
  const auto attachments = attach({{0, 0, 200, 200}, {800, 800, 200, 200}}, 20'000);
  ASSERT_EQ(store_.contents.size(), 1);
  EXPECT_LT(attachments[1].size(), 10);
  EXPECT_EQ(open(attachments[1]).value().name_of(2), "south");

  store_.contents.begin()->second[100] ^= 1;
  EXPECT_EQ(open(attachments[1]).error().problem, Problem::damaged);
}

TEST_F(RegionAttachments, ALeadReadsManyPolygonsFromTheStoreSoThatOnlyItsLeavesAreSentThem) {
  const RegionSet many = rings(20);
  const std::vector<Part> parts{{{window, 0, 1}}, {{window, 1, 8}}, {{{0, 0, 9, 9}, 9, 8}}};
  const auto attachments = attach_regions(many, {window}, parts, 8 << 20, store_, "job/").value();
  EXPECT_EQ(store_.contents.size(), 1);
  EXPECT_LT(attachments[1].size(), 10);
  EXPECT_EQ(open(attachments[1]).value().regions(), open(attachments[0]).value().regions());
}

TEST_F(RegionAttachments, ALargeSetIsStoredInSlicesAndNeedsThemAll) {
  const RegionSet many = rings(150);
  const ScratchFolder folder;
  const auto store = open_store({folder.path()}).value();
  const std::string key = store_region_set(*store, "upload/", many).value();
  ASSERT_EQ(store->list("upload/").value().size(), 3);
  EXPECT_EQ(fetch_region_set(*store, key, window).value().regions(), many.regions());
  ASSERT_TRUE(store->remove(key + ".2"));
  EXPECT_EQ(fetch_region_set(*store, key, window).error().problem, Problem::damaged);
}

}  // namespace
}  // namespace patchcensus
