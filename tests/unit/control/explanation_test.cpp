#include "control/query/explanation.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

TEST(Traceparent, KeepsTheClientsTraceAndFlags) {
  for (const char* sent : {"00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01",
                           "07-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01-more"}) {
    EXPECT_EQ(traceparent_below(sent, "1234567890abcdef"),
              "00-4bf92f3577b34da6a3ce929d0e0e4736-1234567890abcdef-01");
  }
}

TEST(Traceparent, OneThatIsNotValidIsDropped) {
  for (const char* sent : {"", "00-4BF92F3577B34DA6A3CE929D0E0E4736-00f067aa0ba902b7-01",
                           "00-00000000000000000000000000000000-00f067aa0ba902b7-01",
                           "00-4bf92f3577b34da6a3ce929d0e0e4736-0000000000000000-01",
                           "ff-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01",
                           "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01-more",
                           "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-\r\n"}) {
    EXPECT_EQ(traceparent_below(sent, "1234567890abcdef"), "") << sent;
  }
}

TEST(Explanation, KeepsTheLongestOfManySteps) {
  Explanation explanation;
  for (uint64_t i = 0; i < 1000; ++i) {
    explanation.add({.steps = {{.what = i == 500 ? "slow" : "quick",
                                .length_microseconds = i == 500 ? 2'000'000U : 1'000U}}});
  }
  const Json timeline = explanation.timeline({}, /*with_other_nodes=*/true);
  EXPECT_EQ(timeline.size(), Trace::most_steps);
  EXPECT_NE(timeline_on_one_line(timeline).find("0.000+2.000 slow"), std::string::npos);
}

}  // namespace
}  // namespace patchcensus
