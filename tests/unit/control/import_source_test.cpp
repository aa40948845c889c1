#include "control/admission/import_source.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

const std::vector<std::string> prefixes{"https://maps.example.org", "s3://survey/public/"};

TEST(ImportSource, APrefixAllowsWhatLiesBelowIt) {
  EXPECT_TRUE(check_url("https://maps.example.org/2021/a%20b.tif?signature=%2F", prefixes));
  EXPECT_TRUE(check_url("s3://survey/public/a.tif", prefixes));
  EXPECT_FALSE(check_url("s3://survey/public/a.tif", {}));
}

TEST(ImportSource, NoUrlLeadsOutOfItsPrefix) {
  for (const char* url :
       {"https://maps.example.org.evil.example/a.tif",
        "https://maps.example.org@evil.example/a.tif", "https://maps.example.org:8443/a.tif",
        "s3://survey/public/../private/a.tif", "s3://survey/public/%2E%2e/private/a.tif",
        "s3://survey/public/a?/../../private/a.tif", "s3://survey/public/..\\private",
        "s3://survey/public/a.tif\r\nHost: other", "s3://survey/publicity/a.tif", "/etc/passwd",
        "/vsicurl/https://maps.example.org/a.tif"}) {
    EXPECT_FALSE(check_url(url, prefixes)) << url;
  }
}

TEST(ImportSource, MistakesAreBadInput) {
  for (const char* fields :
       {R"({})", R"({"upload": 7})", R"({"synth": []})", R"({"synth": {"size": [0, 5]}})",
        R"({"synth": {"size": [5, 5], "preset": "moon"}})", R"({"url": 7})",
        R"({"synth": {"size": [5, 5], "seed": -1}})", R"({"synth": {"size": [5, 5]}, "url": "x"})",
        R"({"synth": {"size": [2147483647, 2147483647]}})",
        R"({"url": "s3://survey/public/a.tif", "band": 0})"}) {
    const auto source = import_source_from(Json::parse(fields), {.import_url_prefixes = prefixes});
    ASSERT_FALSE(source) << fields;
    EXPECT_EQ(source.error().problem, Problem::bad_input) << fields;
  }
}

}  // namespace
}  // namespace patchcensus
