#include "store/stamps.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace patchcensus
