#include <gmock/gmock.h>

#include "unit/control/control_fixture.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

class TokenExpiryTest : public ControlTest {
 protected:
  NewToken create(Node& node, const TokenRecord& wanted) {
    return await<NewToken>([&](auto reply) { node.control.tokens.create(admin, wanted, reply); })
        .value();
  }

  Node& start_at(int64_t wall_clock_ms) {
    settings.node_name = "ahead";
    Node& node = *nodes.emplace_back(std::make_unique<Node>(*this, settings));
    node.wall_clock_ms = wall_clock_ms;
    return node;
  }

  size_t nodes_past_its_date(Node& node) {
    return node.control.tokens.list(admin).value().back().due_on_nodes.size();
  }
};

TEST_F(TokenExpiryTest, OneWrongClockEndsNoTokenAndAMajorityEndsItOnEveryNode) {
  settings.control_nodes = 3;
  Node& first = add_node();
  Node& second = add_node();
  Node& slow = add_node();
  const int64_t date_ms = first.wall_clock_ms + 1000;
  const std::string secret = create(first, {.user = "portal", .expires_ms = date_ms}).secret;

  first.wall_clock_ms = date_ms;
  run_until([&] { return nodes_past_its_date(first) == 1; });
  EXPECT_TRUE(identify(first, secret));
  first.wall_clock_ms = date_ms - 1;
  run_until([&] { return nodes_past_its_date(first) == 0; });
  second.wall_clock_ms = date_ms;
  run_until([&] { return nodes_past_its_date(first) == 1; });
  EXPECT_TRUE(identify(second, secret));

  first.wall_clock_ms = date_ms;
  run_until([&] { return nodes_past_its_date(first) == 2; });
  first.wall_clock_ms = second.wall_clock_ms = date_ms - 1;
  for (Node* node : {&slow, &second, &first})
    EXPECT_THAT(identify(*node, secret).error().message, testing::HasSubstr("has expired"));
}

TEST_F(TokenExpiryTest, ANodeThatStartsPastATokensDateTakesItOnlyOnAnothersFreshWord) {
  settings.control_nodes = 3;
  Node& first = add_node();
  const int64_t date_ms = first.wall_clock_ms + 1000;
  const std::string secret = create(first, {.user = "portal", .expires_ms = date_ms}).secret;
  Node& ahead = start_at(date_ms);
  run_until([&] { return identify(ahead, secret).has_value(); });

  // The word that the record now holds could be from an old backup.
  for (Node* node : {&first, &ahead})
    node->control.context.surroundings.refusal_of_changes = Error{Problem::conflict, "Silent."};
  Node& restarted = start_at(date_ms);
  run_until([&] {
    const auto caller = identify(restarted, secret);
    EXPECT_TRUE(!caller && caller.error().problem == Problem::unavailable);
    return !restarted.control.tokens.list(admin).value().back().is_disputed;
  });
  first.control.context.surroundings.refusal_of_changes.reset();
  run_until([&] { return identify(restarted, secret).has_value(); });
}

TEST_F(TokenExpiryTest, AnExpiredTokenLeavesTheLedger) {
  settings.trash_expiry = 0s;
  Node& node = add_node();
  for (const char* user : {"ann", "bob"})
    create(node, {.user = user, .expires_ms = node.wall_clock_ms + 1});
  ++node.wall_clock_ms;
  run_until([&] { return node.control.context.live().tokens.size() == 1; });
  EXPECT_TRUE(identify(node, "secret"));
}

}  // namespace
}  // namespace patchcensus
