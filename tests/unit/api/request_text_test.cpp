#include "api/request_text.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

TEST(RequestText, ATargetIsDecoded) {
  const Target target = parse_target("/v1/maps/a%40b?wait=0.5&check&user=c%20d").value();
  EXPECT_EQ(target.path, "/v1/maps/a@b");
  EXPECT_EQ(target.number("wait", 0).value(), 0.5);
  EXPECT_EQ(target.text("user"), "c d");
  EXPECT_TRUE(target.query.contains("check"));
  for (const char* text : {"/%", "/%4", "/%zz", "/?a=%-1"})
    EXPECT_FALSE(parse_target(text)) << text;
}

TEST(RequestText, ANumberIsFiniteAndNotNegative) {
  for (const std::string text : {"", "-1", "nan", "inf", "1e999", "5s"}) {
    EXPECT_FALSE(parse_target("/?wait=" + text)->number("wait", 0)) << text;
  }
}

TEST(RequestText, ABodyIsAModestObject) {
  EXPECT_EQ(parse_body(R"({"a": [1, {"b": null}]})").value()["a"][0], 1);
  std::string wide = R"({"a": 0)";
  for (int i = 0; i < 3000; ++i) wide += fmt::format(R"(,"{}": 0)", i);
  const std::string deep = R"({"a":)" + std::string(30'000, '[') + std::string(30'000, ']') + "}";
  for (const std::string& body : std::vector<std::string>{"", "[]", "{", "{\"a\": \"\xff\"}",
                                                          R"({"a": 1e999})", wide + "}", deep}) {
    EXPECT_FALSE(parse_body(body)) << body.substr(0, 20);
  }
}

TEST(RequestText, ParsingTakesTimeInProportionToLength) {
  std::string body = R"({"a":[{})";
  while (body.size() < 1'000'000) body += ",{}";
  const std::clock_t before = std::clock();
  ASSERT_TRUE(parse_body(body + "]}"));
  EXPECT_LT(std::clock() - before, 10 * CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace patchcensus
