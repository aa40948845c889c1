#include "control/scheduling/fair_share.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace patchcensus {
namespace {

// One letter for each job, oldest first, naming its user. Each job's id is the rest of the text.
std::vector<Contender> queue_of(std::string_view users) {
  std::vector<Contender> jobs;
  for (size_t i = 0; i < users.size(); ++i) {
    jobs.push_back({users.substr(i), users.substr(i, 1), static_cast<Revision>(i + 1)});
  }
  return jobs;
}

// The users whose jobs start, in order. With `ending`, each ends before the next starts.
std::string starts(std::string_view users, uint32_t slots, bool ending) {
  FairShare share;
  auto jobs = queue_of(users);
  std::string order;
  while (const auto id = share.take_next(jobs, slots)) {
    const auto job = std::ranges::find(jobs, *id, &Contender::job_id);
    order += job->user;
    job->running = true;
    if (ending) jobs.erase(job);
  }
  return order;
}

TEST(FairShare, UsersTakeTurnsHoweverManyJobsEachHasQueued) {
  EXPECT_EQ(starts("aaaaabbc", 1, true), "abcabaaa");
}

TEST(FairShare, OneUserAloneFillsTheSlotsButNotTheSpareOnes) {
  EXPECT_EQ(starts("aaaaaaaa", 4, false), "aaaa");
}

TEST(FairShare, NoUserHoldsMoreSlotsThanAreLeftFree) {
  EXPECT_EQ(starts("aaaaaabbbbbb", 4, false), "ababab");
}

TEST(FairShare, APlaceInTheQueueIsTheOrderOfStarting) {
  const auto jobs = queue_of("aaaaabbc");
  std::vector<uint64_t> places;
  for (const Contender& job : jobs) places.push_back(QueueOrder(jobs).place_of(job));
  EXPECT_EQ(places, (std::vector<uint64_t>{1, 4, 6, 7, 8, 2, 5, 3}));
}

}  // namespace
}  // namespace patchcensus
