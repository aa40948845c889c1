// These compare addresses as text. Nothing is sent.
#include <gtest/gtest.h>

#include "store/s3/endpoint.h"

namespace patchcensus {
namespace {

TEST(S3Endpoint, OnlyAmazonsPublicOnesFollowTheBucketsRegion) {
  const auto moved = [](const char* endpoint) {
    return bucket_url({.endpoint = endpoint}, "land", "eu-central-1");
  };
  EXPECT_EQ(moved("https://s3.amazonaws.com"), "https://s3.eu-central-1.amazonaws.com/land");
  EXPECT_EQ(moved("https://s3.us-west-2.amazonaws.com/"), moved("https://s3.amazonaws.com"));
  EXPECT_EQ(moved("https://s3.dualstack.us-west-2.amazonaws.com"),
            "https://s3.dualstack.eu-central-1.amazonaws.com/land");
  for (const std::string own : {"https://s3.example.org", "https://s3.amazonaws.com.example.org",
                                "https://bucket.vpce-1.s3.us-west-2.vpce.amazonaws.com"}) {
    EXPECT_EQ(moved(own.c_str()), own + "/land");
  }
  EXPECT_FALSE(is_region_name("example.org/"));
}

TEST(S3Endpoint, TheBucketMayBeInTheHost) {
  EXPECT_EQ(
      bucket_url({.endpoint = "https://s3.example.org:9/", .virtual_hosts = true}, "land", ""),
      "https://land.s3.example.org:9");
}

TEST(S3Endpoint, AmazonIsAskedForKeysOnlyIfItHasTheBucket) {
  EXPECT_EQ(sts_endpoint_for({.endpoint = "https://s3.eu-west-1.amazonaws.com"}),
            "https://sts.eu-west-1.amazonaws.com");
  EXPECT_EQ(sts_endpoint_for({.endpoint = "https://s3.example.org"}), "https://s3.example.org");
  EXPECT_TRUE(is_amazons("https://s3.amazonaws.com:443"));
  EXPECT_FALSE(is_amazons("https://example.org/s3.amazonaws.com"));
  EXPECT_FALSE(is_amazons("http://127.0.0.1:9000"));
}

}  // namespace
}  // namespace patchcensus
