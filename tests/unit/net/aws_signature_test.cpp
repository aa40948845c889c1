#include "net/aws_signature.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

// The keys and the answer are those of the example in S3's documentation.
TEST(AwsSignature, IsThatOfAmazonsExampleOfAListing) {
  HttpRequest request{.url = "https://examplebucket.s3.amazonaws.com/?max-keys=2&prefix=J"};
  sign(request, {"AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}, "us-east-1",
       "s3", 1369353600);
  EXPECT_TRUE(request.headers.back().ends_with(
      "34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"));
}

}  // namespace
}  // namespace patchcensus
