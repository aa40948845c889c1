#include "store/stamps.h"

#include <gmock/gmock.h>

#include "store/memory_store.h"

namespace patchcensus {
namespace {

using testing::UnorderedElementsAre;

Stamp stamp_of(uint64_t life, uint64_t number, uint64_t random = 0) {
  return {.node = 1, .number = number, .nonce = (life << 32) | random};
}

TEST(Stamps, WhicheverAnEarlierProcessMayHaveProvenLastStays) {
  const std::vector stamps{stamp_of(1, 5),    stamp_of(1, 6), stamp_of(1, 7, 1),
                           stamp_of(1, 7, 2), stamp_of(2, 8), stamp_of(2, 9)};
  for (const bool is_recorded : {false, true}) {
    EXPECT_THAT(needless_stamps(stamps, stamps.back(), is_recorded),
                UnorderedElementsAre(stamp_of(1, 5), stamp_of(2, 8)));
  }
}

TEST(Stamps, ThoseOfOldProcessesGoOnceTheLedgerHasANewerOne) {
  std::vector<Stamp> stamps;
  for (uint64_t life = 1; life <= 6; ++life) stamps.push_back(stamp_of(life, life));
  EXPECT_TRUE(needless_stamps(stamps, stamps.back(), /*is_recorded=*/false).empty());
  EXPECT_THAT(needless_stamps(stamps, stamps.back(), /*is_recorded=*/true),
              UnorderedElementsAre(stamps.front()));
}

// Each names the one before it.
std::vector<Stamp> line_of(uint64_t life, uint32_t first, uint32_t last) {
  std::vector<Stamp> line;
  for (uint32_t number = first; number <= last; ++number)
    line.emplace_back(stamp_of(life, number, number)).after = number - 1;
  return line;
}

TEST(Stamps, OneThatLandsInAnOldCopyVouchesForNothing) {
  const std::vector line = line_of(1, 1, 4);
  MemoryStore copy;
  for (const Stamp& stamp : {line[0], line[1], line[3]}) ASSERT_TRUE(copy.put(stamp.key(), ""));
  EXPECT_EQ(has_stamp_or_later(copy, line[2]), false);
  EXPECT_EQ(stamps_so_far(copy), 2U);
  EXPECT_THAT(those_that_vouch({stamp_of(1, 3, 99), line[3]}),
              UnorderedElementsAre(stamp_of(1, 3, 99)));
}

TEST(Stamps, WhatAStampNamesStaysWithIt) {
  std::vector stamps = line_of(1, 1, 4);
  std::ranges::copy(line_of(2, 5, 7), std::back_inserter(stamps));
  EXPECT_THAT(needless_stamps(stamps, stamps.back(), /*is_recorded=*/true),
              UnorderedElementsAre(stamps[0], stamps[4]));
}

TEST(Stamps, ARetiredOneVouchesByItself) {
  const std::vector line = line_of(1, 1, 2);
  MemoryStore store;
  ASSERT_TRUE(remove_stamp(store, line[1], {line[1]}, stamp_of(2, 3)));
  EXPECT_EQ(has_retired_stamp(store, line[1]), false);
  ASSERT_TRUE(remove_stamp(store, line[1], line, stamp_of(2, 3)));
  EXPECT_EQ(has_retired_stamp(store, line[1]), true);
}

}  // namespace
}  // namespace patchcensus
