#include "cluster/lead_room.h"

#include <gmock/gmock.h>

namespace patchcensus {
namespace {

using testing::ElementsAre;

LeadNeed lead_of(const Order& order, uint32_t first_leaf, uint32_t leaves, uint64_t mib) {
  return {&order, {.first_leaf = first_leaf, .leaves = leaves}, mib << 20};
}

TEST(LeadRoom, OlderJobsGoFirstButASmallLeadNeverWaits) {
  const Order older{.job_id = "z", .submitted_ms = 1};
  const Order newer{.job_id = "a", .submitted_ms = 2};
  EXPECT_THAT(leads_that_fit({lead_of(newer, 0, 8, 40), lead_of(newer, 8, 8, 0),
                              lead_of(older, 8, 8, 40), lead_of(older, 0, 8, 40)},
                             100 << 20),
              ElementsAre(false, true, true, true));
}

TEST(LeadRoom, TheLeadsAboveTheFirstLeafRunHoweverLargeTheyAre) {
  const Order job{.job_id = "a"};
  EXPECT_THAT(leads_that_fit({lead_of(job, 6, 2, 200), lead_of(job, 4, 2, 200),
                              lead_of(job, 4, 4, 200), lead_of(job, 0, 8, 200)},
                             100 << 20),
              ElementsAre(false, true, true, true));
}

}  // namespace
}  // namespace patchcensus
