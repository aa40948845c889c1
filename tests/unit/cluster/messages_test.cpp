#include "cluster/messages.h"

#include <gtest/gtest.h>

namespace patchcensus {

TEST(Message, ItsSentencesAreCutAndItsNamesAndListsAreBounded) {
  const std::string endless(2'000'000, 'x');
  const auto failure = decode_message(encode(Failure{.error = {Problem::unavailable, endless}}));
  EXPECT_LT(std::get<Failure>(failure.value()).error.message.size(), 5'000);
  const auto heartbeat = decode_message(encode(Heartbeat{.waiting_for = endless}));
  EXPECT_LT(std::get<Heartbeat>(heartbeat.value()).waiting_for.size(), 5'000);
  EXPECT_FALSE(decode_message(encode(Heartbeat{.worker = endless})));
  EXPECT_FALSE(decode_message(encode(Presence{.name = endless})));

  EXPECT_TRUE(decode_message(encode(Assignment{.partners = std::vector<Partner>(20'000)})));
  EXPECT_FALSE(decode_message(encode(Assignment{.partners = std::vector<Partner>(200'000)})));
}

TEST(Message, ATaskOfAnotherFormatVersionIsIgnored) {
  const std::string sealed = encode(Task{.branch = {{0, 0, 1, 1}}});
  const std::string_view tag = "PCmsg";
  std::string body(unseal(tag, sealed).value());
  EXPECT_TRUE(decode_message(seal(tag, body)));
  --body.front();
  EXPECT_FALSE(decode_message(seal(tag, body)));
}

}  // namespace patchcensus
