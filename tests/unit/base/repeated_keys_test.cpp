#include "base/repeated_keys.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

TEST(RepeatedKeys, AKeyTwiceInOneObjectIsRefusedHoweverItIsSpelt) {
  for (const char* text :
       {R"({"a": 1, "a": 1})", R"({"a": {"b": 1}, "c": [], "a" : 2})",
        R"({"x": [{"a": 1, "\u0061": 2}]})", R"({"b": "\\"} {"a": 1, "a": 2})"}) {
    const Result<> checked = check_no_repeated_key(text, "It");
    ASSERT_FALSE(checked) << text;
    EXPECT_EQ(checked.error().message, "It has the key 'a' twice in one object; give it once.");
  }
}

TEST(RepeatedKeys, OtherObjectsAndValuesMayHaveTheSameText) {
  for (const char* text :
       {R"({"a": {"a": "a"}, "b": [{"a": 1}, {"a": 2}, "a", "a"]})",
        R"({"a": "\"a\": {", "A": "}"})", R"({"a": 1} {"a": 2})", "", "}:\"", R"({"a": 1, "b)"}) {
    EXPECT_TRUE(check_no_repeated_key(text, "It")) << text;
  }
}

TEST(RepeatedKeys, OnlyTheKeysOfOpenObjectsCountTowardsTheLimit) {
  EXPECT_TRUE(check_no_repeated_key(R"({"a": [{"b": 1}, {"c": 1}]})", "It", 2));
  EXPECT_FALSE(check_no_repeated_key(R"({"a": [{"b": 1, "c": 1}]})", "It", 2));
}

}  // namespace
}  // namespace patchcensus
