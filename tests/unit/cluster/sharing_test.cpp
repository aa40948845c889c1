#include "cluster/sharing.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

Order large_query_of(const char* user) {
  return {.user = user, .form = OrderForm::query_in_parts};
}

TEST(Sharing, LargeLeavesLeaveTheCoresToSmallOnesOfAnyUser) {
  constexpr uint32_t cores = 8;
  const Order farm{.urgent = true, .user = "portal", .form = OrderForm::whole_query};
  std::list<Order> running(7, farm);
  const auto start_all = [&](const Order& order) {
    int started = 0;
    for (; has_turn(order, running, cores); ++started) running.push_back(order);
    return started;
  };
  EXPECT_EQ(start_all(large_query_of("planner")), 2);
  EXPECT_EQ(start_all(large_query_of("agency")), 1);
  EXPECT_EQ(start_all({.user = "analyst"}), 1);
  running.remove_if([](const Order& order) { return order.urgent; });
  EXPECT_EQ(start_all(large_query_of("planner")), 4);
}

}  // namespace
}  // namespace patchcensus
